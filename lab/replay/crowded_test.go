package replay

import (
	"testing"
	"time"
)

func TestAGatewayShortOfCPUKeepsItsCircuits(t *testing.T) {
	t.Parallel()
	const end = 15 * time.Second
	chat := Chat(400, end)
	chat.Gap = 2 * time.Second
	r := Play(t, Config{
		Scenario: Small{Middles: 8, Entries: 4, Exits: 2, Mbit: 100, OneWay: 30 * time.Millisecond}.With(chat, Uploads(100, 60, end)),
		Changes:  []string{"1s-30s client0 cpu=150us"}, Drain: 5 * time.Second, Patience: time.Hour,
	})
	f := r.Between(6*time.Second, end)
	t.Logf("carried %.1f Mbit/s; small p50 and p99 %v and %v ms", f.CarriedMbit, f.Small.P50, f.Small.P99)
	within(t, "the small messages' p99 in ms", float64(f.Small.P99), 0, 1500)
	within(t, "the goodput in Mbit/s", f.CarriedMbit, 25, 60)
	if r.Broken > 0 {
		t.Error(r)
	}
}

func TestAnExitDoesNotCompeteWithItsOwnDownloads(t *testing.T) {
	t.Parallel()
	const length = 40 * time.Second
	f := playLine(t, "client0 loss=0", length, Downloads(300, 50, length))
	exit := f.Link("exit0")
	t.Logf("the exit's line dropped %d of %d packets; small p99 %v ms", exit.Down.BufferDrops, exit.Down.Packets, f.Small.P99)
	within(t, "the share of inbound packets dropped", float64(exit.Down.BufferDrops)/float64(exit.Down.Packets), 0, 0.22)
}
