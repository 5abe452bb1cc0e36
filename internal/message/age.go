package message

// Age shows an inbox whether a hello was made after a refusal. One that was not may be a crashed run's, which an
// exit delivers late. The order of arrival cannot show that, since a hello can be as late as its messages.
type Age struct {
	// Heard is how many fenced refusals the inbox has told this run of.
	Heard uint64
	// Reached is how many messages the source knew to be saved, or for an upload how many files.
	Reached uint64
	// WantsFence says that other copies of what follows may be on their way, which a refusal must stop.
	WantsFence bool
}

func (a Age) addTo(hello Frame) Frame {
	additions := Additions(hello.Payload).With(tagWantsFence, Encode(nil, a.WantsFence))
	if a.Heard != 0 {
		additions = additions.With(TagFence, Encode(nil, a.Heard))
	}
	hello.Payload = additions
	return hello
}

// age takes an addition that is missing for zero.
func (h Hello) age(additions Additions) Age {
	age := Age{Reached: h.Saved.Number}
	age.WantsFence, _, _ = Decode[bool](additions.Get(tagWantsFence))
	age.Heard, _, _ = Decode[uint64](additions.Get(TagFence))
	if h.Side() {
		age.Reached, _, _ = Decode[uint64](additions.Get(tagFinished))
	}
	return age
}
