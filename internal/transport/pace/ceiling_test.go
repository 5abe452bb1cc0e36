package pace

import (
	"testing"
	"time"
)

func TestOneBurstOfLossDoesNotMakeAFullNodePolicedForGood(t *testing.T) {
	const line = 100 * mbit
	var c Controller
	c.Reset(NodeLimits(line))
	now := second
	pass := func(length time.Duration, lost int) {
		for end := now + length; now < end; now += RoundLength {
			bytes := int(0.97 * c.Rate() * RoundLength.Seconds())
			c.Update(now, Round{Elapsed: RoundLength, Delivered: bytes, Packets: bytes / Packet, Lost: lost, RoundTrip: sharedRoundTrip, Circuits: 40, BulkHeld: true})
		}
	}
	pass(5*second, 0)
	pass(RoundLength, 100)
	pass(RoundLength, 0)
	if !c.Policed() {
		t.Fatal("the loss was not taken for a policer's")
	}
	pass(15*second, 0)
	if c.Policed() || c.Rate() != line {
		t.Errorf("long after, it is policed: %v, at %.2f of the line", c.Policed(), c.Rate()/line)
	}
}
