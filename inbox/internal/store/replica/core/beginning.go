package core

// A store begins when it elects its first leader. That takes the place of whatever the group had, so it needs leave.

// Begin is the operator's leave to begin an empty store, which gives up whatever the group had.
func (r *Replica) Begin() {
	if r.halted == nil && r.isEmpty() && !r.mayBegin {
		r.mayBegin = true
		r.keepDoubt(Doubt{})
		r.standSoon()
	}
}

func (r *Replica) mayStand() bool { return (r.log.last() > 0 || r.mayBegin) && !r.isAhead() }

// isAhead reports whether a snapshot has left values of entries past the log's end. After two bad disks, a later term may not have come so far.
func (r *Replica) isAhead() bool { return r.handed.Ahead.Index > r.log.last() }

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
