package relay

import "lanternpost/internal/transport/cell"

// An open circuit comes before a new one. So memory that an exit cannot take back is made up to the open
// circuits from the places of those that have not come, and the exit admits that many fewer meanwhile.
// A place has memory both in the process and in the kernel, so it can be lent once for each.

// lentPlaces returns what the loans take of stateBytes.
func (r *Relay) lentPlaces() int64 { return max(r.lentForBuffers(), r.lentForCells()) }

func (r *Relay) lentForBuffers() int64 { return int64(r.readBuffers.debt()) * exitCost / leastBuffers }

func (r *Relay) lentForCells() int64 { return int64(r.lentCells) * cell.Footprint }

// lendable returns what downloads may still borrow for their buffers, until so many quarters of the places are taken or lent.
func (r *Relay) lendable(quarters int64) int {
	return int(max(r.part*quarters/4-r.heldBytes()-r.lentForBuffers(), 0) * leastBuffers / exitCost)
}

// lendCells makes up for the cells that are stranded with silent clients, as far as small windows miss them. It leaves
// the last quarter of the places. Each circuit's own place has paid for its first few.
func (r *Relay) lendCells(stranded, paid int) {
	cells := &r.endpoint.Cells
	missed := max(min(stranded, cells.InUse()-cells.Limit*3/8), 0)
	lendable := int((r.part*3/4 - r.heldBytes()) / cell.Footprint)
	r.lentCells = min(max(missed-paid, 0), max(lendable, r.lentCells))
	r.stranded, cells.Loan = stranded, r.lentCells+min(paid, missed)
}

// clogged reports whether so many cells are stranded that new circuits could leave the open ones too few.
func (r *Relay) clogged() bool {
	cells := &r.endpoint.Cells
	return r.stranded-cells.Loan > cells.Limit*9/16
}
