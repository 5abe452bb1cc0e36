package consensus

import (
	"lanternpost/internal/base/fields"
)

// These tag the fields that the authorities add to a document.
const tagRoomy, tagShortPrekey = 2, 3

// inboxBytes is the part of a document's additions that may be about inboxes.
const inboxBytes = MaxAdditions - 1<<10

// WholePrekeys returns how many of so many prekeys a document should list whole. Those need no stem, and
// earlier releases can read them, but every difference repeats them.
func WholePrekeys(count int) int {
	const budget, whole, short = 48_000, 1345, 110 // bytes, as a difference compresses them
	return min(max((budget-count*short)/(whole-short), 0), count)
}

// AboutInboxes returns a document's list of whole prekeys, and its additions, which have the short forms of
// the lasting prekeys and name the roomy inboxes. What does not fit is left out.
func AboutInboxes(whole, lasting [][]byte, roomy []string) (listed [][]byte, additions fields.List) {
	add := func(tag uint8, value string) {
		if field := fields.List("").With(tag, value); len(additions)+len(field) <= inboxBytes {
			additions += field
		}
	}
	for _, destination := range roomy[:min(len(roomy), MaxPrekeys)] {
		add(tagRoomy, destination)
	}
	for _, prekey := range lasting {
		add(tagShortPrekey, shorten(prekey))
	}
	return whole[:min(len(whole), MaxPrekeys)], additions
}

// Roomy returns the allowed destinations that are inboxes with room for an idle connection from every exit.
func (d *Document) Roomy() (destinations []string) {
	for tag, value := range d.Additions.All() {
		if tag == tagRoomy && len(destinations) < MaxPrekeys && d.Allows(value) {
			destinations = append(destinations, value)
		}
	}
	return destinations
}
