package consensus

// TagWitness marks the field that the authorities add to a named witness's line. It is never copied from a descriptor.
const TagWitness = 2

// MarkWitness says in the relay's line that the charter names it as a witness.
func (r *Relay) MarkWitness() { r.Additions = r.Additions.With(TagWitness, "") }

// IsWitness reports whether the line has that mark.
func (r *Relay) IsWitness() bool {
	for tag := range r.Additions.All() {
		if tag == TagWitness {
			return true
		}
	}
	return false
}
