package relay

import "lanternpost/internal/transport/cell"

// An open circuit comes before a new one. So memory that an exit cannot take back is made up to the open
// circuits from the places of those that have not come, and the exit admits that many fewer meanwhile.
// A place has memory both in the process and in the kernel, so it can be lent once for each.

// lentPlaces returns what the loans take of stateBytes.
func (r *Relay) lentPlaces() int64 { return max(r.lentForBuffers(), r.lentForCells()) }

func (r *Relay) lentForBuffers() int64 { return int64(r.readBuffers.debt()) * exitCost / leastBuffers }

func (r *Relay) lentForCells() int64 { return int64(r.endpoint.Cells.Loan) * cell.Footprint }

// lendable returns what downloads may still borrow for their buffers, until so many quarters of the places are taken or lent.
func (r *Relay) lendable(quarters int64) int {
	return int(max(r.part*quarters/4-r.heldBytes()-r.lentForBuffers(), 0) * leastBuffers / exitCost)
}

// lendCells makes up for the cells that are stranded with silent clients, as far as small windows miss them. It leaves
// the last quarter of the places.
func (r *Relay) lendCells(stranded int) {
	cells := &r.endpoint.Cells
	lendable := int((r.part*3/4 - r.heldBytes()) / cell.Footprint)
	r.stranded, cells.Loan = stranded, max(min(stranded, cells.InUse()-cells.Limit*3/8, max(lendable, cells.Loan)), 0)
}

// clogged reports whether so many cells are stranded that more plain downloads could leave the open circuits too few.
// Streams mostly chat, which the least window serves well, so they are still admitted.
func (r *Relay) clogged() bool {
	cells := &r.endpoint.Cells
	return r.stranded-cells.Loan > cells.Limit*9/16
}
