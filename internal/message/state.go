package message

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lanternpost/internal/base/keys"
)

// Lifetime is the least time that a stream lasts, from its latest connection.
const Lifetime = 365 * 24 * time.Hour

const maxHost = 255

// Address is an inbox's key and the place where exits reach it.
type Address struct {
	Key      keys.ID
	HostPort string
}

// ParseAddress reads KEY@HOST:PORT.
func ParseAddress(text string) (Address, error) { return parseAddress(text, CheckHostPort) }

func parseAddress(text string, check func(hostPort string) error) (Address, error) {
	keyText, hostPort, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "@")
	if check(hostPort) != nil {
		return Address{}, fmt.Errorf("%q is not an inbox's address: want KEY@HOST:PORT", text)
	}
	key, err := keys.ParseID(keyText)
	if err != nil {
		return Address{}, fmt.Errorf("inbox's address: %w", err)
	}
	return Address{key, hostPort}, nil
}

// CheckHostPort returns an error unless text is the HOST:PORT of an address.
func CheckHostPort(text string) error {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return errors.New("want HOST:PORT, in printable characters")
	}
	return checkStoredHostPort(text)
}

// checkStoredHostPort takes all that any release has stored.
func checkStoredHostPort(text string) error {
	host, port, _ := net.SplitHostPort(text)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || len(host) > maxHost || strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r == 0x7f }) {
		return errors.New("want HOST:PORT")
	}
	return nil
}

func (a Address) String() string { return a.Key.String() + "@" + a.HostPort }

// State is all that a source needs to carry on a stream. It holds no message text.
type State struct {
	Hello
	Past
	Secret  Secret
	Name    StreamID // the hash of its signing key; zero if version 1 or 2 began the stream
	Expiry  Day      // zero, unless version 1 began the stream
	Inbox   Address
	Former  string // the HOST:PORT that the inbox is moving from, until the new one has answered
	Expires Day    // as the inbox last said, or a guess until it has answered
	// handovers and moves count how often Inbox's key and its place have changed, which shows the newer of two copies.
	handovers, moves uint32
	// unkept counts the last replies that were received, and that Keep has yet to cover. It is not stored.
	unkept uint64
	// withRepeats is not stored either.
	withRepeats bool
}

// NewState returns the state of a new stream to inbox. now serves only to guess its expiry.
func NewState(inbox Address, now time.Time) State {
	var secret Secret
	rand.Read(secret[:])
	return NewStateOf(secret, inbox, now)
}

// NewStateOf is NewState for a given secret. If that has been used, the state is an old copy of its stream's.
func NewStateOf(secret Secret, inbox Address, now time.Time) State {
	state := State{Hello: Hello{Version: Version}, Secret: secret, Inbox: inbox, Expires: DayOf(now.Add(Lifetime))}
	state.Name = IDOfKey(state.Secret.SigningKey().ID())
	// A chain that starts at random lets no later state confirm a guess at the first text.
	rand.Read(state.Saved.Hash[:])
	return state
}

// Signs reports whether the stream proves itself by a signature, and not by showing its secret.
func (s State) Signs() bool { return s.Name != StreamID{} }

// ID returns the stream's name at the inbox.
func (s State) ID() StreamID {
	if s.Signs() {
		return s.Name
	}
	return IDOf(s.Secret, s.Expiry)
}

// learnInbox takes another copy's address, if that is newer.
func (s *State) learnInbox(other *State) {
	if other.handovers > s.handovers || other.handovers == s.handovers && other.moves > s.moves {
		s.Inbox, s.Former, s.handovers, s.moves = other.Inbox, other.Former, other.handovers, other.moves
	}
}
