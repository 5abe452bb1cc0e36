package store

import (
	"encoding/binary"
	"slices"

	"lanternpost/internal/base/kv"
)

// overtakersKept are remembered for each verdict, so a call outlasts about 8,000 deletions of other streams in its shard.
const overtakersKept = 32

// overtakers tells apart the last owners that have renewed a verdict. Their places are all those after Since.
type overtakers struct {
	Since Place
	Last  []overtaker
}

type overtaker struct {
	Owner uint8 // one more byte than they share, which singles out no stream
	Place Place
}

func (o *overtakers) fields(c *codec) {
	numbers(c, &o.Since)
	list(c, &o.Last, func(last *overtaker) {
		c.byte(&last.Owner)
		numbers(c, &last.Place)
	})
}

func overtakersKey(kind byte, owner [16]byte) key {
	return keyBuilder(verdictKey(kind, owner)).byte('o')
}

// overtakers returns a list that ends with the verdict's place. An earlier release renews a verdict without it.
func (t *txn) overtakers(kind byte, owner [16]byte) overtakers {
	last := t.verdict(kind, owner)
	place := Place(binary.BigEndian.Uint64(last[:]))
	if place > t.Head { // an earlier release's is random
		return overtakers{}
	} else if _, err := t.snapshot.get(overtakersKey(kind, owner)); kv.IsLasting(err) {
		return overtakers{Since: place}
	} else if kept, _ := load[overtakers](t, overtakersKey(kind, owner)); len(kept.Last) > 0 && kept.Last[len(kept.Last)-1].Place == place {
		return kept
	}
	return overtakers{Since: place}
}

func (t *txn) hasLostVerdict(kind byte, owner [16]byte) bool {
	_, err := t.snapshot.get(verdictKey(kind, owner))
	return kv.IsLasting(err)
}

// overtake renews a verdict with a place of its own.
func (t *txn) overtake(kind byte, owner [16]byte) {
	all := overtakers{Since: t.Head}
	if !t.hasLostVerdict(kind, owner) {
		all = t.overtakers(kind, owner)
	}
	place := t.nextPlace()
	if all.Last = append(all.Last, overtaker{owner[14], place}); len(all.Last) > overtakersKept {
		all = overtakers{all.Last[0].Place, all.Last[1:]}
	}
	if kind == deletionVerdicts { // consumers are seldom dropped
		t.save(overtakersKey(kind, owner), &all)
	}
	t.save(verdictKey(kind, owner), (*verdict)(binary.BigEndian.AppendUint64(nil, uint64(place))))
}

// checkNotOvertaken also refuses a horizon that a restore has left ahead, which would pass whatever came next.
func (t *txn) checkNotOvertaken(kind byte, owner [16]byte, known *knownPlace) error {
	if t.judgeHorizon(known); known == nil || t.hasLostVerdict(kind, owner) { // which must not stop every stream
		return nil
	} else if known.place > t.Head {
		return ErrOutdated
	} else if last := t.verdict(kind, owner); Place(binary.BigEndian.Uint64(last[:])) <= known.place {
		return nil
	}
	all := t.overtakers(kind, owner)
	if known.place < all.Since || slices.ContainsFunc(all.Last, func(o overtaker) bool { return o.Owner == owner[14] && known.place < o.Place }) {
		return ErrOutdated
	}
	return nil
}
