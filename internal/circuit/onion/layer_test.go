package onion

import (
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
)

func TestOnlyABusyOpenerTakesACellThatAWideWindowHasPassed(t *testing.T) {
	for name, test := range map[string]struct {
		sweeps []time.Duration
		taken  bool
	}{
		"busy":                           {nil, true},
		"swept by each of its two links": {[]time.Duration{time.Minute, time.Minute}, true},
		"quiet since":                    {[]time.Duration{time.Minute, time.Minute + busySpan}, false},
	} {
		var pool cell.Pool
		secret := crypt.NewSecret()
		sealer, opener := NewSealer(secret), NewOpener(secret)
		next := func() *cell.Cell {
			c := pool.New(cell.Data, 0).Append(1)
			sealer.Seal(c)
			return c
		}
		late := next()
		for range 20_000 {
			opener.Open(next())
		}
		for _, at := range test.sweeps {
			opener.Sweep(at)
		}
		twin := pool.Clone(late)
		_, taken := opener.Open(late)
		if _, again := opener.Open(twin); taken != test.taken || again {
			t.Errorf("%s: it was taken: %v, and again: %v", name, taken, again)
		}
	}
}
