package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/pace"
)

// lateReader is a node whose senders of bulk keep to its limit.
type lateReader struct {
	*Endpoint
	inflows [classes]pace.Inflow
	offered [classes]float64 // bytes a second
}

func newLateReader(chat, bulk float64) *lateReader {
	n := &lateReader{Endpoint: NewEndpoint(Config{Bandwidth: 40e9}), offered: [classes]float64{chat, bulk}}
	n.now = time.Minute
	return n
}

// read returns the part of the offered bulk that it admits at the end.
func (n *lateReader) read(length, lateness time.Duration) float64 {
	a, rates := &n.access, n.offered
	for range length / pace.IntakePeriod {
		if rates = n.offered; a.cpu.rate > 0 {
			rates[Bulk] = min(max(a.cpu.rate-rates[Chat], 0), rates[Bulk])
		}
		n.now += pace.IntakePeriod
		for class, rate := range rates {
			size := int(rate * pace.IntakePeriod.Seconds())
			a.intakes[class].Count(n.now, &n.inflows[class], size, 1, false)
			a.packets += size / MaxPacket
		}
		a.waited(lateness)
		a.update(n.now, &n.scheduler)
	}
	return rates[Bulk] / n.offered[Bulk]
}

func TestAFullMachineShedsBulkOnlyWhileItKeepsChatWaiting(t *testing.T) {
	const stall, late, mild = 300 * ms, 90 * ms, 25 * ms
	n := newLateReader(1e6, 4e6)
	n.access.cpu.machineFull = true
	within(t, "the bulk of a node that has not stalled", n.read(3*time.Second, mild), 1, 1)
	n.read(stall, stall)
	within(t, "its bulk soon after one stall", n.read(2*time.Second, mild), 1, 1)
	within(t, "its bulk while it stays late", n.read(3*time.Second, late), 0, 0.2)
	within(t, "its bulk once it only naps", n.read(3*time.Second, mostUnread/2), 1, 1)
	within(t, "its bulk long after", n.read(6*time.Second, mild), 1, 1)

	n = newLateReader(1e5, 4e6)
	n.access.cpu.machineFull = true
	n.read(stall, stall)
	within(t, "the bulk of a node whose stall held up no chat", n.read(3*time.Second, mild), 1, 1)
}

// Its packets wait long on average, but it reads them all in each turn.
func TestANodeThatKeepsCatchingUpWithCPUToSpareShedsNoBulk(t *testing.T) {
	n := newLateReader(1e6, 4e6)
	for range 500 {
		n.access.waited(ms)
		within(t, "the bulk", n.read(pace.IntakePeriod, 160*ms), 1, 1)
	}
	within(t, "its limit", n.access.cpu.rate, 0, 0)
}

// Its socket overflows first, so it never gets very late.
func TestAFastCrewLearnsItsLimitBeforeItsSocketIsFull(t *testing.T) {
	const packetsASecond, inAFullSocket = 400_000, 3500
	n := newLateReader(0, packetsASecond*MaxPacket)
	n.access.readAhead = mostDepth * crewBatch
	lateness := time.Second * time.Duration(inAFullSocket+n.access.readAhead) / packetsASecond
	within(t, "the bulk", n.read(time.Second, lateness), 0.5, 0.97)
}

// Its CPU is idle whenever it runs, and shedding shortens no pause.
func TestPausesDoNotShedAllBulk(t *testing.T) {
	const pause = 140 * ms
	n, admitted := newLateReader(1e6, 4e6), 0.0
	for range 10 * time.Second / pause {
		n.read(pause, pause)
		admitted = n.read(pause, 0)
	}
	within(t, "the bulk of a node that is paused half the time", admitted, 0.25, 1)
}

func TestStallsOnAFullMachineShedBulk(t *testing.T) {
	const stall = 140 * ms
	n, admitted := newLateReader(1e6, 4e6), 0.0
	n.access.cpu.machineFull = true
	for range 10 * time.Second / stall {
		n.read(stall, stall)
		admitted = n.read(stall, 0)
	}
	within(t, "the bulk", admitted, 0, 0.2)
}
