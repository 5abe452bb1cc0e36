package core

// A store begins when it elects its first leader. That takes the place of whatever the group had, so it needs leave.

// Past is what a machine knows of a group apart from its replica. It matters only while that is empty.
type Past uint8

// The pasts.
const (
	NoStore  Past = iota // it knows of none
	HadStore             // so it waits for that one, and has its peers wait
	GivenUp              // the operator lets an empty store take that one's place
)

func (r *Replica) lacksStore() bool { return r.past == HadStore && r.log.last() == 0 }

// mayStand keeps an empty replica from beginning a new store, if any of the three knows that there has been one.
func (r *Replica) mayStand() bool {
	missed := r.lacksStore() || r.peers[0].holds.lacksStore || r.peers[1].holds.lacksStore
	return r.log.last() > 0 || r.past == GivenUp || !missed
}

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
