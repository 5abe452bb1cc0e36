package link

import "slices"

// Moved is told that a client is on another network. It hands over what was sealed before, and gives each link a new id.
// A handshake that is being repeated has only its one id, so its link ends.
func (e *Endpoint) Moved() {
	e.flush()
	e.ownLine = slowLine{}
	for _, l := range slices.Clone(e.links) {
		if l.opening != nil && l.Silence() > 0 {
			l.Abandon()
		} else {
			l.changeAlias()
		}
	}
}
