package seal

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func FuzzMasthead(f *testing.F) {
	key := testkit.Must(ParseNewsroomKey(newsroomWord + strings.Repeat("07", 32)))
	reporter := testkit.Must(ParseKey("ann " + identityFrom(classicSecret, key.seed).secret + " " + strings.Repeat("08", 32)))
	signed := testkit.Must(key.Sign(Cards{reporter.Card()}, Stamp{}, time.Unix(1e9, 0), time.Hour))
	f.Add(signed.Text())
	f.Add(strings.Replace(signed.Text(), "1000003600", "2000003600", 1))
	f.Add(key.Export())
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := ParseMasthead(text); err == nil && m.SharesKey(signed.Stamp) && !reflect.DeepEqual(m.signedText(), signed.signedText()) {
			t.Error("it takes what the key has not signed")
		}
		if key, err := ParseNewsroomKey(text); err == nil && *testkit.Must(ParseNewsroomKey(key.Export())) != *key {
			t.Error("the key has changed")
		}
	})
}
