package netem

import "lanternpost/lab/tally"

// maxLone is the size up to which a datagram outside a train counts as chat or a report.
const maxLone = 1000

// Dwells says where a host's small datagrams spent time, beyond the distance.
type Dwells struct {
	// Up and Down are in the line's queue and on the line.
	Up, Down tally.Tally `json:",omitzero"`
	// Late is how long after it was due a datagram reached this machine's kernel. That is the rig's doing.
	Late tally.Tally `json:",omitzero"`
	// Unread is how long a datagram that had arrived waited for the process, which was busy, napping or without a CPU.
	Unread tally.Tally `json:",omitzero"`
}

// Merge adds other's counts.
func (d *Dwells) Merge(other Dwells) {
	d.Up.Merge(other.Up)
	d.Down.Merge(other.Down)
	d.Late.Merge(other.Late)
	d.Unread.Merge(other.Unread)
}

type dwellMeter struct{ up, down, late, unread tally.Meter }

// TakeDwells returns the counts since its last call.
func (l *Link) TakeDwells() Dwells {
	return Dwells{l.dwells.up.Take(), l.dwells.down.Take(), l.dwells.late.Take(), l.dwells.unread.Take()}
}
