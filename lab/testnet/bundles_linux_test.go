package testnet

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost/lab/testnet/report"
)

func TestBundlesCarryWhatThePlainEmulatorDoes(t *testing.T) {
	t.Parallel()
	machines := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}
	play := func(bundles bool) *report.Report {
		p := small(t, 2, func(r *Recipe) {
			r.Duration, r.Drain, r.Epoch, r.Bundles = seconds(4), seconds(10), seconds(12), bundles
		})
		r, _ := playApart(t, p, t.TempDir(), Start{AfterFounding: 8 * time.Second}, machines...)
		if r.Messages.Saved == 0 { // the network was founded too late
			r, _ = playApart(t, p, t.TempDir(), Start{At: time.Now().Add(90 * time.Second)}, machines...)
		}
		return r
	}
	plain, bundled := play(false), play(true)
	if plain.Switches != nil || bundled.Messages.Saved == 0 || plain.Err() == nil && bundled.Err() == nil && plain.Messages != bundled.Messages {
		t.Fatal(plain.Text(), bundled.Text())
	}
	// A busy computer can only add to the waits, so their floor is all that a test can hold them to.
	var written int64
	for _, h := range bundled.Hosts {
		written += h.Up.Packets
	}
	s := bundled.Switches
	if float64(bundled.Warm.P50) < bundled.PathFloor.P50 || s.Sent < written/2 || s.Bundles >= s.Sent || s.Lost+s.Refused != 0 || s.MostCores == 0 {
		t.Errorf("the hosts sent %d packets\n%s", written, bundled.Text())
	}
}
