package lanternpost

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"
	"unique"

	"lanternpost/internal/message"
)

// StreamState is what an application stores to carry on a stream later. It holds
// no message text, but whoever has it can write as the source and read the
// replies, so keep it as you would a key. Only MarshalText shows it, and so
// does json.Marshal of a struct that has it in an exported field, unless the JSON encoder of slog,
// zap, zerolog or logrus makes that call with none of the application's code, such as a MarshalJSON, in between.
type StreamState struct {
	// In another struct's unexported field, package fmt skips Format and prints by reflection. It never follows
	// a pointer to an interface, and a handle is one that equal states share.
	held unique.Handle[any]
}

func publicState(state message.State) StreamState {
	if state == (message.State{}) {
		return StreamState{}
	}
	return StreamState{unique.Make[any](state)}
}

func (s StreamState) inner() message.State {
	if s == (StreamState{}) {
		return message.State{}
	}
	return s.held.Value().(message.State)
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

// MarshalText implements encoding.TextMarshaler.
func (s StreamState) MarshalText() ([]byte, error) {
	if encodedForLog() {
		return []byte(s.LogValue().String()), nil
	}
	return []byte(s.inner().Text()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *StreamState) UnmarshalText(text []byte) error {
	state, err := message.ParseState(string(text))
	*s = publicState(state)
	return err
}
