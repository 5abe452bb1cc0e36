package consensus

import (
	"slices"

	"lanternpost/internal/base/fields"
)

// These tag the fields that the authorities add to a document.
const tagPrekey, tagRoomy = 1, 2

// inboxBytes is the part of a document's additions that may be about inboxes.
const inboxBytes = MaxAdditions - 1<<10

// AboutInboxes divides prekeys between a document's own list and its additions, which also name
// the roomy inboxes. What does not fit is left out.
func AboutInboxes(prekeys [][]byte, roomy []string) (listed [][]byte, additions fields.List) {
	add := func(tag uint8, value string) {
		if field := fields.List("").With(tag, value); len(additions)+len(field) <= inboxBytes {
			additions += field
		}
	}
	for _, destination := range roomy[:min(len(roomy), MaxPrekeys)] {
		add(tagRoomy, destination)
	}
	listed = prekeys[:min(len(prekeys), MaxPrekeys)]
	for _, prekey := range prekeys[len(listed):] {
		add(tagPrekey, string(prekey))
	}
	return listed, additions
}

// AllPrekeys returns Prekeys, and those among the additions.
func (d *Document) AllPrekeys() [][]byte {
	d.prekeysOnce.Do(func() {
		d.allPrekeys = slices.Clip(d.Prekeys)
		for tag, value := range d.Additions.All() {
			if tag == tagPrekey {
				d.allPrekeys = append(d.allPrekeys, []byte(value))
			}
		}
	})
	return d.allPrekeys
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
