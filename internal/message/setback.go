package message

// MaxSetbacks is how many an inbox remembers. The oldest of those stands for all before it too.
const MaxSetbacks = 4

// Setback is an operator's word that the store has gone back to an older copy, in seconds since 1970.
// All that it had saved between the two times may be gone, which only the copy of a state that had the receipts can check.
type Setback struct {
	To int64 `toml:"to,omitzero"` // zero if it is not known
	At int64 `toml:"at"`
}

// WithSetbacks adds a store's, oldest first, to a welcome or to ErrStranger.
func (a Additions) WithSetbacks(all []Setback) Additions { return withEach(a, tagSetbacks, all) }

// noteSetbacks is called with the lock held.
func (ch *channel) noteSetbacks(additions Additions) {
	if all, err := decodeEach[Setback](additions.Get(tagSetbacks)); err == nil && all != nil && len(all) <= MaxSetbacks {
		ch.setbacks = all
	}
}

// Setbacks returns those of which the inbox has last told the stream.
func (s *Stream) Setbacks() []Setback {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setbacks
}
