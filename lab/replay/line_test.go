package replay

import (
	"slices"
	"testing"

	"lanternpost/internal/testkit/exact"
)

func TestALongTransferFillsItsLine(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"down home 50 40ms 100ms 0",
		"down home 20 340ms 100ms 1",
		"up home 120 340ms 100ms 1",
		"up home 91 227ms 644ms 1",
		"down home 8.1 178ms 23ms 0",
		"up home 100 300ms 20ms 0 then 2 300ms 20ms 0",
		"down home 100 300ms 20ms 0",
		"down home 10 40ms 100ms 1 then 10 200ms 100ms 1",
		"up home 20 20ms 1s 0 then 20 300ms 1s 0",
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			line, err := ParseLine(text)
			if err != nil {
				t.Fatal(err)
			}
			r := Play(t, line.Config(exact.Seed(t)))
			if share := line.Judge(r); !share.Met() || r.Damaged+r.Broken > 0 {
				t.Error(share, r)
			}
		})
	}
}

func TestALineIsReadAsItIsWritten(t *testing.T) {
	for _, line := range slices.Concat(FixedLines(), DrawLines(1)) {
		if got, err := ParseLine(line.String()); got != line {
			t.Errorf("%v became %v, %v", line, got, err)
		}
	}
}
