package seal

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/lazy"
)

// MaxReporters is the most to whom a tip is sealed.
const MaxReporters = 32

var nameForm = lazy.Regexp(`^[a-z0-9][a-z0-9_-]{0,31}$`)

// ParseName returns a reporter's or a token's name in lower case. It is ASCII, so that none can pass for another.
func ParseName(text string) (string, error) {
	name := strings.ToLower(strings.TrimSpace(text))
	if !nameForm().MatchString(name) {
		return "", fmt.Errorf("%.40q is not a name: use up to 32 letters from a to z, digits, hyphens and underscores", text)
	}
	return name, nil
}

// Card is a reporter's name and public keys. Its text is NAME:AGE-RECIPIENT:ED25519-KEY.
type Card struct {
	Name      string
	recipient string
	signer    keys.ID
}

// ParseCard reads a card in any letter case, even if it was wrapped. Its errors never show the text, which may be a key.
func ParseCard(text string) (Card, error) {
	bad := errors.New("not a reporter's card, which is one line like NAME:age1…:KEY")
	parts := strings.Split(strings.ToLower(strings.Join(strings.Fields(text), "")), ":")
	if len(parts) != 3 {
		return Card{}, bad
	}
	name, nameErr := ParseName(parts[0])
	signer, signerErr := keys.ParseID(parts[2])
	if errors.Join(nameErr, signerErr) != nil || !isUsable(parts[1]) {
		return Card{}, bad
	}
	return Card{name, parts[1], signer}, nil
}

func (c Card) String() string { return c.Name + ":" + c.recipient + ":" + c.signer.String() }

// MarshalText implements encoding.TextMarshaler.
func (c Card) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Card) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCard(string(text))
	return err
}

// Cards are a newsroom's reporters.
type Cards []Card

// Check refuses too many, and two that could be taken for each other.
func (all Cards) Check() error {
	if len(all) > MaxReporters {
		return fmt.Errorf("%d reporters are named, and the limit is %d", len(all), MaxReporters)
	}
	for i, c := range all {
		if c == (Card{}) {
			return errors.New("a reporter's card is empty")
		} else if slices.ContainsFunc(all[:i], func(o Card) bool { return o.Name == c.Name || o.signer == c.signer || o.recipient == c.recipient }) {
			return fmt.Errorf("the reporter %s has the name or a key of another", c.Name)
		}
	}
	return nil
}

// Names returns theirs, in order.
func (all Cards) Names() (names []string) {
	for _, c := range all {
		names = append(names, c.Name)
	}
	return names
}

// Classic returns the names of those whose keys are X25519 alone. A quantum computer could open all that is sealed for any of them.
func (all Cards) Classic() []string {
	return slices.DeleteFunc(slices.Clone(all), func(c Card) bool { return isHybrid(c.recipient) }).Names()
}

// Find returns the one of names that a user has typed, or ErrNoReporter.
func Find(typed string, names []string) (string, error) {
	name, _ := ParseName(typed) // none is a bad one
	if len(names) == 0 {
		return "", fmt.Errorf("%w to seal for: start a new one, with an invitation that names some", ErrNoReporter)
	} else if !slices.Contains(names, name) {
		return "", fmt.Errorf("%w %.40q, only %s", ErrNoReporter, typed, strings.Join(names, ", "))
	}
	return name, nil
}

// Key is a reporter's name and private keys. It never prints.
type Key struct {
	name     string
	identity identity
	seed     crypt.Secret
	handed   HandedKeys
}

// NewKey makes a reporter's keys.
func NewKey(name string) (*Key, error) {
	name, err := ParseName(name)
	if err != nil {
		return nil, err
	}
	k := &Key{name: name}
	rand.Read(k.seed[:])
	k.identity = identityFrom(hybridSecret, k.seed.Derive("lanternpost reporter's age key 1"))
	return k, nil
}

// Export returns the secret text that ParseKey reads.
func (k *Key) Export() string {
	return fmt.Sprintf("%s\n%s\n%x\n", k.name, k.identity.secret, k.seed[:])
}

// ParseKey is the inverse of Export.
func ParseKey(text string) (*Key, error) {
	bad := errors.New("not a reporter's key")
	words := strings.Fields(text)
	if len(words) != 3 {
		return nil, bad
	}
	name, nameErr := ParseName(words[0])
	identity, identityErr := parseIdentity(strings.ToUpper(words[1]))
	seed, seedErr := hex.DecodeString(words[2])
	if errors.Join(nameErr, identityErr, seedErr) != nil || len(seed) != len(crypt.Secret{}) {
		return nil, bad
	}
	return &Key{name: name, identity: identity, seed: crypt.Secret(seed)}, nil
}

func (k *Key) signer() *keys.Identity {
	return keys.FromSeed(k.seed.Derive("lanternpost reporter's signing key 1"))
}

// Card returns the public half.
func (k *Key) Card() Card { return Card{k.name, k.identity.recipient, k.signer().ID()} }

// Tag returns a digest by which nobody else can test a guess at its input.
func (k *Key) Tag(input string) string {
	tag := k.seed.Derive("lanternpost reply tag 1 " + input)
	return hex.EncodeToString(tag[:16])
}

// Format implements fmt.Formatter, and hides the keys.
func (Key) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[reporter's key]") }
