package consensus

// Features is a set of things that a program can do beyond what every program of
// version 3 can. Each has one bit, for ever. A program keeps the bits that it does not know.
type Features uint32

// Supported are the features of this program. Version 3 began with none.
const Supported = SealedMarks | SkippedEpochs

// SealedMarks lets a client seal its cells' precedence, so that an entry cannot write a tag there.
const SealedMarks Features = 1

// SkippedEpochs lets a document's number be more than one past its parent's. A reader without it takes such
// a document as if it had missed some, so a relay would refuse the old epoch before its clients had the new.
const SkippedEpochs Features = 2

// A feature is switched on once relays with switchOnShare of the weight in every position list
// it. It stays on down to switchOffShare, so that a few relays cannot make it come and go.
const switchOnShare, switchOffShare = 80, 50 // percent

// Widespread returns the features that enough of relays list. on are those that are on already.
func Widespread(relays []Relay, on Features) (widespread Features) {
	for feature := Features(1); feature != 0; feature <<= 1 {
		needed := uint64(switchOnShare)
		if on&feature != 0 {
			needed = switchOffShare
		}
		if min(share(relays, Entry, feature), share(relays, MiddleOnly, feature), share(relays, Exit, feature)) >= needed {
			widespread |= feature
		}
	}
	return widespread
}

// share returns the percentage of a position's weight whose relays list a feature.
func share(relays []Relay, position Side, feature Features) uint64 {
	var able, total uint64
	for i := range relays {
		weight := uint64(relays[i].Weight(position))
		total += weight
		if relays[i].Features&feature != 0 {
			able += weight
		}
	}
	return 100 * able / max(total, 1)
}
