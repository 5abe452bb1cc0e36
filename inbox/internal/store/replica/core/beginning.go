package core

// A store begins when it elects its first leader. That takes the place of whatever the group had, so it needs leave.

// lacksStore reports whether this replica would begin a new store by leading, though there has been one.
func (r *Replica) lacksStore() bool { return r.begun && r.log.last() == 0 }

// unusedFounder returns the founder of a replica that was made from a store and has taken no entry since, or else 0.
func (r *Replica) unusedFounder() uint64 {
	if r.log.last() > 1 {
		return 0
	}
	return r.log.Founder
}

func (r *Replica) isHeld() bool { return r.held && r.unusedFounder() != 0 }

// Release ends Config.Held.
func (r *Replica) Release() {
	if r.isHeld() {
		r.waitToStand(1)
	}
	r.held = false
}
