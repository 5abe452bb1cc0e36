package pace

import (
	"testing"
	"time"
)

func TestSmallPacketsLostInAFullBufferDoNotExcuseItsLoss(t *testing.T) {
	c := Controller{loss: lossFilter{policed: true}}
	for range 100 { // the line loses nothing while it has room
		c.loss.excess(100, 0, false, true)
	}
	for i := range 100 {
		c.Small(i%5 == 0)
	}
	within(t, "the excess in a loss of 6%", c.loss.excess(100, 6, false, false), 0.03, 0.06)
}

func TestAnOverflowOfItsOwnCutsALinkOnce(t *testing.T) {
	const line = 100 * mbit
	var c Controller
	c.Reset(LinkLimits(1.1*line, linkTarget))
	bytes := int(line * RoundLength.Seconds())
	for i, queue := range []time.Duration{linkTarget, linkTarget, linkTarget * 3 / 4} { // the cut has yet to show
		c.Update(RetestPeriod+time.Duration(i)*RoundLength,
			Round{Elapsed: RoundLength, Delivered: bytes, Packets: bytes / Packet, Lost: 10, Queue: queue, RoundTrip: 80 * ms, Circuits: 1, BulkHeld: true})
	}
	within(t, "the part of the line that it keeps", c.Rate()/line, 0.7, 0.85)
}
