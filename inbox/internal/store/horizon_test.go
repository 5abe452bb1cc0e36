package store

import "testing"

func FuzzHorizon(f *testing.F) {
	for _, text := range []string{"1:0", "2:1042, 16:4503599627370497", "0:1", "17:1", "1:", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var read, again Horizon
		if read.Take(text) == nil && (again.Take(read.String()) != nil || again.places != read.places) {
			t.Errorf("%q is written as %q, which is another horizon", text, read.String())
		}
	})
}
