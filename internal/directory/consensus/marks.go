package consensus

// These tag the fields that the authorities add to a relay's line.
const tagWitness, tagShed, tagRoom, tagUnmeasured = 2, 3, 4, 5

// IsMark reports whether a tag is for the authorities' own word on a relay. Such a field is never copied from a descriptor.
func IsMark(tag uint8) bool { return tagWitness <= tag && tag <= tagUnmeasured }

// MarkWitness says in the relay's line that the charter names it as a witness.
func (r *Relay) MarkWitness() { r.Additions = r.Additions.With(tagWitness, "") }

// IsWitness reports whether the line has that mark.
func (r *Relay) IsWitness() bool {
	_, marked := r.mark(tagWitness)
	return marked
}

// MarkShed says in an entry's line that this percentage of its clients should spare it.
func (r *Relay) MarkShed(percent uint8) {
	r.Additions = r.Additions.With(tagShed, string([]byte{percent}))
}

// Shed returns that percentage, or 0.
func (r *Relay) Shed() (percent uint8) { return r.percentMark(tagShed) }

// MarkRoom makes an entry an heir, with room for this percentage of its share of the clients, from entries that have left.
func (r *Relay) MarkRoom(percent uint8) {
	r.Additions = r.Additions.With(tagRoom, string([]byte{percent}))
}

// Room returns that percentage, or 0.
func (r *Relay) Room() (percent uint8) { return r.percentMark(tagRoom) }

// MarkUnmeasured says in an entry's line that its capacity may be far too low, since the authorities have lately been unable to call it.
func (r *Relay) MarkUnmeasured() { r.Additions = r.Additions.With(tagUnmeasured, "") }

// IsUnmeasured reports whether the line has that mark.
func (r *Relay) IsUnmeasured() bool {
	_, marked := r.mark(tagUnmeasured)
	return marked
}

func (r *Relay) percentMark(tag uint8) uint8 {
	if value, _ := r.mark(tag); value != "" {
		return value[0]
	}
	return 0
}

func (r *Relay) mark(wanted uint8) (value string, marked bool) {
	for tag, value := range r.Additions.All() {
		if tag == wanted {
			return value, true
		}
	}
	return "", false
}
