package relay

import (
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// Stats are a relay's totals, and say nothing of any one user.
type Stats struct {
	// Bytes include IP headers and an exit's connections to destinations.
	BytesIn  uint64 `json:"bytes_in"`
	BytesOut uint64 `json:"bytes_out"`

	Links         int  `json:"links"`
	EntryCircuits int  `json:"entry_circuits"`
	MiddleLegs    int  `json:"middle_legs"`
	ExitCircuits  int  `json:"exit_circuits"`
	Overloaded    bool `json:"overloaded"`
	// BulkShed is the part of the link that is closed to bulk, because a line beyond it or the CPU carries less.
	BulkShed float64 `json:"bulk_shed"`
	// ShortOfCPU says that packets have lately lain unread.
	ShortOfCPU bool `json:"short_of_cpu"`

	// Cells are the data cells taken in each position, both ways.
	EntryCells  uint64 `json:"entry_cells"`
	MiddleCells uint64 `json:"middle_cells"`
	ExitCells   uint64 `json:"exit_cells"`

	CellBytes        int `json:"cell_bytes"`
	ReorderBytes     int `json:"reorder_bytes"`
	PeakReorderBytes int `json:"peak_reorder_bytes"`

	PacketsResent uint64 `json:"packets_resent"` // on links
	CellsResent   uint64 `json:"cells_resent"`   // end to end

	Destinations Destinations `json:"destinations"`
	Refusals     Refusals     `json:"refusals"`
	Drops        Drops        `json:"drops"`
}

// Refusals counts refused builds by reason.
type Refusals struct {
	Overloaded uint64 `json:"overloaded"`
	Draining   uint64 `json:"draining"`
	StaleEpoch uint64 `json:"stale_epoch"`
	NotAllowed uint64 `json:"not_allowed"`
	// Unable counts the connections that an exit could not make through a fault of its own.
	Unable uint64 `json:"unable"`
}

// Drops counts what was discarded, by reason.
type Drops struct {
	MalformedPackets uint64 `json:"malformed_packets"`
	Handshakes       uint64 `json:"handshakes"` // past the rate limit
	BadCells         uint64 `json:"bad_cells"`  // malformed, forged or out of place
	UnknownCircuit   uint64 `json:"unknown_circuit"`
	QueueFull        uint64 `json:"queue_full"`
	ReorderCache     uint64 `json:"reorder_cache"`
}

// Stats returns the current totals. It takes the lock.
func (r *Relay) Stats() (s Stats) {
	var links link.Counters
	r.locked(func() {
		s, links = r.stats, r.endpoint.Counters
		s.Links, s.ExitCircuits, s.Overloaded = r.endpoint.Links(), len(r.exits), r.overloaded()
		s.BulkShed, s.ShortOfCPU = r.endpoint.Shed(), r.endpoint.ShortOfCPU()
		s.CellBytes = r.endpoint.Cells.InUse() * cell.Footprint
		s.ReorderBytes, s.PeakReorderBytes = r.memory.Reordering*cell.Footprint, r.memory.PeakReordering*cell.Footprint
		s.CellsResent, s.Drops.ReorderCache = r.memory.Resent, r.memory.Discarded
	})
	s.BytesIn, s.BytesOut, s.PacketsResent = links.BytesIn+r.called.in.Load(), links.BytesOut+r.called.out.Load(), links.Resent
	s.Drops.MalformedPackets = links.Malformed
	s.Drops.Handshakes += links.HandshakesShed
	s.Drops.QueueFull += links.Dropped
	return s
}
