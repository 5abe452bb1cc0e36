package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

func TestAShortQueueStandsOnlyWhileSendersAreBehind(t *testing.T) {
	for claim, want := range map[cell.Precedence]float64{0: 0.96, cell.Highest: 1} {
		a := &NewEndpoint(Config{Bandwidth: 20e6}).access
		bulk, sender := &a.intakes[Bulk], new(pace.Inflow)
		for now := pace.IntakePeriod; now < time.Second; now += pace.IntakePeriod {
			sender.Weigh(claim.Factor())
			bulk.Count(now, sender, int(a.bandwidth*pace.IntakePeriod.Seconds()), 1, true)
			bulk.Update(now, a.bandwidth)
		}
		a.voted, a.leastQueue = true, 4*time.Millisecond
		within(t, "the part of the line that is granted", a.inbound(false)/a.bandwidth, want-0.001, want+0.001)
	}
}

func TestAFewPacketsThatMeetOnASlowLineCutGrantsOnlyForChat(t *testing.T) {
	for _, test := range []struct {
		queue      time.Duration
		chat, want float64
	}{{12 * time.Millisecond, 0.02, 1}, {12 * time.Millisecond, 0.1, 0.88}, {30 * time.Millisecond, 0.02, 0.7}} {
		a := &NewEndpoint(Config{Bandwidth: 2e6}).access
		for class, part := range [classes]float64{Chat: test.chat, Bulk: 1 - test.chat} {
			intake, sender := &a.intakes[class], new(pace.Inflow)
			for now := pace.IntakePeriod; now < time.Second; now += pace.IntakePeriod {
				intake.Count(now, sender, int(part*a.bandwidth*pace.IntakePeriod.Seconds()), 1, true)
				intake.Update(now, a.bandwidth)
			}
		}
		a.voted, a.leastQueue = true, test.queue
		within(t, "the part of the line that is granted", a.inbound(false)/a.bandwidth, test.want-0.001, test.want+0.001)
	}
}
