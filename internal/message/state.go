package message

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"strconv"
	"strings"
	"time"

	"lanternpost/internal/base/keys"
)

const (
	// Lifetime is how long a new stream lasts.
	Lifetime = 365 * 24 * time.Hour
	// MaxLifetime is the furthest expiry that an inbox accepts.
	MaxLifetime = 2 * Lifetime
)

// Address is an inbox's key and the place where exits reach it.
type Address struct {
	Key      keys.ID
	HostPort string
}

// ParseAddress reads KEY@HOST:PORT.
func ParseAddress(text string) (Address, error) {
	keyText, hostPort, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "@")
	host, port, _ := net.SplitHostPort(hostPort)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return Address{}, fmt.Errorf("%q is not an inbox's address: want KEY@HOST:PORT", text)
	}
	key, err := keys.ParseID(keyText)
	if err != nil {
		return Address{}, fmt.Errorf("inbox's address: %w", err)
	}
	return Address{key, hostPort}, nil
}

func (a Address) String() string { return a.Key.String() + "@" + a.HostPort }

// State is all that a source needs to carry on a stream. It holds no message text.
type State struct {
	Hello
	Inbox Address
}

// NewState returns the state of a new stream to inbox.
func NewState(inbox Address, now time.Time) State {
	state := State{Hello{Version: Version, Expiry: DayOf(now.Add(Lifetime))}, inbox}
	rand.Read(state.Secret[:])
	return state
}

// ID returns the stream's name at the inbox.
func (h Hello) ID() StreamID { return IDOf(h.Secret, h.Expiry) }

const statePrefix = "lanternpost-stream-v1:"

// Text returns the state as one line, secret included.
func (s State) Text() string {
	raw := append(Encode(nil, s.Hello), s.Inbox.String()...)
	raw = binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
	return statePrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// ParseState reads what Text wrote.
func ParseState(text string) (State, error) {
	damaged := errors.New("not a " + statePrefix + " stream state, or damaged")
	text, tagged := strings.CutPrefix(strings.Trim(text, "\ufeff \t\r\n"), statePrefix)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	end := len(raw) - crc32.Size
	if !tagged || err != nil || end < 0 || crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return State{}, damaged
	}
	hello, address, err := Decode[Hello](raw[:end])
	if err != nil {
		return State{}, damaged
	}
	inbox, err := ParseAddress(string(address))
	return State{hello, inbox}, err
}
