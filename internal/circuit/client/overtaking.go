package client

import (
	"slices"

	"lanternpost/internal/transport/cell"
)

// Links deliver out of order, so a cell may come before the Created or the Joined that has its key.
// To drop it would cost the exit's longest timeouts, so each leg keeps the first few.
const mostOvertakers = 8

// overtaker is a copy of such a cell.
type overtaker struct {
	cell.Cell
	peeled bool // of its middle's layer, so it waits for the exit's key
}

func (l *leg) keep(in *cell.Cell, peeled bool) {
	if len(l.overtakers) < mostOvertakers {
		l.overtakers = append(l.overtakers, &overtaker{*in, peeled})
	}
}

func (l *leg) takeOvertaker(i int) *overtaker {
	o := l.overtakers[i]
	l.overtakers = slices.Delete(l.overtakers, i, i+1)
	return o
}

// nextOvertaker takes one whose key has come, or returns nil.
func (c *Conn) nextOvertaker() (slot int, _ *overtaker) {
	for slot := range c.legs {
		l := &c.legs[slot]
		if i := slices.IndexFunc(l.overtakers, func(o *overtaker) bool { return !o.peeled || c.built() }); i >= 0 && l.state >= created {
			return slot, l.takeOvertaker(i)
		}
	}
	return 0, nil
}

func (c *Conn) receiveOvertakers() {
	cells := &c.client.endpoint.Cells
	for slot, o := c.nextOvertaker(); o != nil && c.Pipe.Err() == nil; slot, o = c.nextOvertaker() {
		in, first := cells.Clone(&o.Cell), true
		if !o.peeled {
			_, first = c.legs[slot].opener.Open(in)
		}
		if !first || !c.onSealed(slot, in) {
			cells.Free(in)
		}
	}
}
