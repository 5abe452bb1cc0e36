package sourceside

import (
	"crypto/rand"
	"time"

	"lanternpost/internal/message"
)

// State is all that a source needs to carry on a stream. It holds no message text.
type State struct {
	message.Hello
	Past
	Secret  message.Secret
	Name    message.StreamID // the hash of its signing key; zero if version 1 or 2 began the stream
	Expiry  message.Day      // zero, unless version 1 began the stream
	Inbox   message.Address
	Former  string      // the HOST:PORT that the inbox is moving from, until the new one has answered
	Expires message.Day // as the inbox last said, or a guess until it has answered
	// handovers and moves count how often Inbox's key and its place have changed, which shows the newer of two copies.
	handovers, moves uint32
	// unkept counts the last replies that were received, and that Keep has yet to cover. It is not stored.
	unkept uint64
}

// NewState returns the state of a new stream to inbox. now serves only to guess its expiry.
func NewState(inbox message.Address, now time.Time) State {
	state := State{Hello: message.Hello{Version: message.Version}, Inbox: inbox, Expires: message.DayOf(now.Add(message.Lifetime))}
	rand.Read(state.Secret[:])
	state.Name = message.IDOfKey(state.Secret.SigningKey().ID())
	// A chain that starts at random lets no later state confirm a guess at the first text.
	rand.Read(state.Saved.Hash[:])
	return state
}

// Signs reports whether the stream proves itself by a signature, and not by showing its secret.
func (s State) Signs() bool { return s.Name != message.StreamID{} }

// ID returns the stream's name at the inbox.
func (s State) ID() message.StreamID {
	if s.Signs() {
		return s.Name
	}
	return message.IDOf(s.Secret, s.Expiry)
}

// learnInbox takes another copy's address, if that is newer.
func (s *State) learnInbox(other *State) {
	if other.handovers > s.handovers || other.handovers == s.handovers && other.moves > s.moves {
		s.Inbox, s.Former, s.handovers, s.moves = other.Inbox, other.Former, other.handovers, other.moves
	}
}
