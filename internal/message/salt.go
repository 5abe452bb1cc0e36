package message

// Salt makes a message differ from an equal one in the same place, so that the inbox never takes it for a
// repeat of that. A retry must have the first try's salt. The zero Salt is that of every other message.
type Salt [len(AttachmentID{})]byte

// Chain returns the chain of a stream whose messages have this salt.
func (salt Salt) Chain(secret Secret) *Chain { return NewChain(secret, AttachmentID(salt)) }

// SetSalt applies to the messages that are sent from now on.
func (s *Stream) SetSalt(salt Salt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chain = salt.Chain(s.state.Secret)
}
