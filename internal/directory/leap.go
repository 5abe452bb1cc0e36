package directory

import (
	"slices"
	"sync"

	"lanternpost/internal/directory/consensus"
)

// keptLeaps is how many epochs behind a client may be, and get one difference for all that it has missed.
const keptLeaps = 48

// leap is the way from an earlier document to the one in force.
type leap struct {
	consensus.Trail
	item func() []byte
}

// leapsTo returns the leaps to an edition that replaces the view's current one.
func (v *view) leapsTo(current *edition) (leaps []leap) {
	if v.current == nil {
		return nil
	}
	var trails []consensus.Trail
	for _, l := range v.leaps[max(len(v.leaps)+1-keptLeaps, 0):] {
		trails = append(trails, l.Trail)
	}
	trails = append(trails, consensus.TrailOf(v.current.Document))
	for _, trail := range consensus.FollowAll(trails, v.current.Document, current.Document) {
		if trail.Epoch < current.epoch() { // a clock that was fast takes an epoch back
			leaps = append(leaps, leap{trail, sync.OnceValue(func() []byte { return item{current.header, true, trail.Diff(current.Document)}.encode() })})
		}
	}
	return leaps
}

// leapSince is since for a follower that can take a leap.
func (v *view) leapSince(have uint64) [][]byte {
	i := slices.IndexFunc(v.leaps, func(l leap) bool { return l.Epoch == have })
	if i < 0 || have+1 == v.current.epoch() {
		return v.since(have)
	}
	return append([][]byte{v.leaps[i].item()}, v.since(v.current.epoch())...)
}
