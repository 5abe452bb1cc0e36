package pace

import "testing"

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
