package lanternpost

import (
	"errors"
	"fmt"
	"log/slog"
	"unique"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// StreamState is a stream as an app has stored it with an earlier release, for [ConversationConfig.From].
// It is as secret as a key. It prints and logs as a placeholder, and an encoder such as json.Marshal fails on it.
type StreamState struct {
	// Sealed has nothing to read. It is there so that an encoder fails, and does not store an empty struct.
	Sealed sealedState
}

type sealedState struct {
	// In another struct's unexported field, package fmt skips Format and prints by reflection. It never follows
	// a pointer to an interface, and a handle is one that equal states share.
	held unique.Handle[any]
}

var errNotEncoded = errors.New("a lanternpost.StreamState is secret and is never encoded: give it to ConversationConfig.From, since a Conversation stores itself")

// MarshalText fails. It is not StreamState's own method, so that a direct call, whose error may be dropped, does not compile.
func (sealedState) MarshalText() ([]byte, error) { return nil, errNotEncoded }

func publicState(state message.State) StreamState {
	if state == (message.State{}) {
		return StreamState{}
	}
	return StreamState{sealedState{unique.Make[any](state)}}
}

func (s StreamState) inner() message.State {
	if s == (StreamState{}) {
		return message.State{}
	}
	return s.Sealed.held.Value().(message.State)
}

// ParseStreamState reads what any earlier release exported or encoded.
func ParseStreamState(text string) (StreamState, error) {
	state, err := message.ParseState(text)
	return publicState(state), err
}

// Saved returns the number of the last message known to be saved.
func (s StreamState) Saved() uint64 { return s.inner().Saved.Number }

// Received returns the number of the last reply that Receive returned.
func (s StreamState) Received() uint64 { return s.inner().Received() }

// Format implements fmt.Formatter, and hides the state.
func (s StreamState) Format(f fmt.State, verb rune) { s.inner().Secret.Format(f, verb) }

// LogValue implements slog.LogValuer, and hides the state.
func (s StreamState) LogValue() slog.Value { return s.inner().Secret.LogValue() }

// UnmarshalText is ParseStreamState, so that what an encoder stored with an earlier release still opens.
func (s *StreamState) UnmarshalText(text []byte) (err error) {
	*s, err = ParseStreamState(string(text))
	return err
}

// Unsent is a message after a [StreamState]'s Saved, or a file whose upload had not finished.
type Unsent struct {
	Key  string // that of SendKeyed, or the file's ResumeKey, or empty if it had none
	Text []byte
	File *Enclosure // in place of Text
}

func (cfg *ConversationConfig) queueUnsent(file *conversation.File) error {
	all := make([]conversation.Unsent, len(cfg.Unsent))
	for i, unsent := range cfg.Unsent {
		all[i] = conversation.Unsent{Key: unsent.Key, Text: unsent.Text, File: (*conversation.Enclosure)(unsent.File)}
		if len(unsent.Text) > MaxMessageSize {
			return ErrTooLarge
		} else if unsent.File != nil && len(all[i].File.SentName()) > message.MaxNameSize {
			return fmt.Errorf("the name of an unsent file is longer than %d bytes", message.MaxNameSize)
		}
	}
	return file.QueueUnsent(cfg.From.inner(), all)
}
