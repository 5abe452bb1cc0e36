package lanternpost

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"
	"unique"

	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

// StreamState is what an application stores to carry on a stream later. It holds no message text, but
// whoever has it can write as the source and read the replies, so keep it as you would a key.
//
// Only [StreamState.Export] shows it. It prints and logs as a placeholder, and an encoder such as json.Marshal fails on it.
type StreamState struct {
	// Sealed has nothing to read. It is there so that an encoder fails, and does not store an empty struct.
	Sealed sealedState
}

type sealedState struct {
	// In another struct's unexported field, package fmt skips Format and prints by reflection. It never follows
	// a pointer to an interface, and a handle is one that equal states share.
	held unique.Handle[any]
}

var errNotExported = errors.New("a lanternpost.StreamState is secret and is never encoded: store the text from its Export, and read that with ParseStreamState")

// MarshalText fails. It is not StreamState's own method, so that a direct call, whose error may be dropped, does not compile.
func (sealedState) MarshalText() ([]byte, error) { return nil, errNotExported }

func publicState(state sourceside.State) StreamState {
	if state == (sourceside.State{}) {
		return StreamState{}
	}
	return StreamState{sealedState{unique.Make[any](state)}}
}

func (s StreamState) inner() sourceside.State {
	if s == (StreamState{}) {
		return sourceside.State{}
	}
	return s.Sealed.held.Value().(sourceside.State)
}

// Export returns the state as one line of under 4 kB, secret included. It is empty for the zero state.
func (s StreamState) Export() string {
	if s == (StreamState{}) {
		return ""
	}
	return s.inner().Text()
}

// ParseStreamState reads what Export returned, or what any earlier release encoded.
func ParseStreamState(text string) (StreamState, error) {
	state, err := sourceside.ParseState(text)
	return publicState(state), err
}

// Saved returns the number of the last message known to be saved.
func (s StreamState) Saved() uint64 { return s.inner().Saved.Number }

// Received returns the number of the last reply that Receive returned.
func (s StreamState) Received() uint64 { return s.inner().Received() }

// Address returns the inbox's address. It changes when the inbox hands over to a new
// key or names a new place.
func (s StreamState) Address() string { return s.inner().Inbox.String() }

// WithAddress returns the state for an inbox that moved while the source was away. Whoever
// holds that address's key reads what is sent from then on, so trust it as you did the first.
func (s StreamState) WithAddress(address string) (StreamState, error) {
	inbox, err := message.ParseAddress(address)
	if err != nil || s == (StreamState{}) {
		return s, cmp.Or(err, errEmptyState)
	}
	moved := s.inner()
	moved.Inbox, moved.Former = inbox, ""
	return publicState(moved), nil
}

// Expires returns the time from which the inbox refuses the stream. Each connection puts it at
// least a year ahead. Until the inbox has answered, it is a guess by the device's clock.
func (s StreamState) Expires() time.Time { return s.inner().Expires.Start() }

// Format implements fmt.Formatter, and hides the state.
func (s StreamState) Format(f fmt.State, verb rune) { s.inner().Secret.Format(f, verb) }

// LogValue implements slog.LogValuer, and hides the state.
func (s StreamState) LogValue() slog.Value { return s.inner().Secret.LogValue() }

// UnmarshalText is ParseStreamState, so that what an encoder stored with an earlier release still opens.
func (s *StreamState) UnmarshalText(text []byte) (err error) {
	*s, err = ParseStreamState(string(text))
	return err
}
