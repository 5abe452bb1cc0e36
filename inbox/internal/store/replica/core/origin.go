package core

import "cmp"

// Replicas that were restored from one backup share an origin, even with a replica that has gone on from an earlier
// restore of it. That one's longer log would undo theirs. So a group also remembers which disk first held each of
// its places, and a disk that was restored since belongs to another group.

// filled is the founder of a place that an empty disk took. A drawn one is odd.
const filled = 2

// recognises reports whether a peer may belong to this replica's group. If so, it saves what that tells of the founders.
func (r *Replica) recognises(p *peer, g greeting) bool {
	known := r.log.Founders
	switch {
	case r.log.last() == 0: // a snapshot will tell it
	case g.End.Index == 0:
		if known != ([3]uint64{}) {
			known[p.id-1] = cmp.Or(known[p.id-1], filled)
		}
	case g.Origin != r.log.Origin:
		return false
	default:
		for i, told := range g.Founders {
			if known[i] = cmp.Or(known[i], told); told != 0 && told != known[i] {
				return false
			}
		}
	}
	if known != r.log.Founders {
		r.log.Founders = known
		r.save(r.file.Append, nil)
	}
	return true
}
