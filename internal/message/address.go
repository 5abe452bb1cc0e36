package message

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"lanternpost/internal/base/keys"
)

const maxHost = 255

// Address is an inbox's key and the place where exits reach it.
type Address struct {
	Key      keys.ID
	HostPort string
}

// ParseAddress reads KEY@HOST:PORT.
func ParseAddress(text string) (Address, error) { return parseAddress(text, CheckHostPort) }

// ParseStoredAddress is ParseAddress for all that any release has stored.
func ParseStoredAddress(text string) (Address, error) { return parseAddress(text, checkStoredHostPort) }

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

func checkStoredHostPort(text string) error {
	host, port, _ := net.SplitHostPort(text)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || len(host) > maxHost || strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r == 0x7f }) {
		return errors.New("want HOST:PORT")
	}
	return nil
}

func (a Address) String() string { return a.Key.String() + "@" + a.HostPort }

// MaxSpares is how many of its other processes an inbox names in a welcome.
const MaxSpares = 3

// HostPorts returns the first few places in a field that are well formed.
func (a Additions) HostPorts(tag byte) (valid []string) {
	for hostPort := range strings.FieldsSeq(strings.ToLower(string(a.Get(tag)))) {
		if len(valid) < MaxSpares && CheckHostPort(hostPort) == nil {
			valid = append(valid, hostPort)
		}
	}
	return valid
}
