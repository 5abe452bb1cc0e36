package seal

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/base/crypt"
)

// New keys are age's hybrid ones, ML-KEM-768 with X25519. Earlier releases made X25519 keys, and read no others.
const (
	hybridRecipient = "age1pq1"
	hybridSecret    = "AGE-SECRET-KEY-PQ-"
	classicSecret   = "AGE-SECRET-KEY-"
)

// identity is an age key of either kind, with the texts of its halves.
type identity struct {
	age.Identity
	secret, recipient string
}

func parseIdentity(secret string) (identity, error) {
	if strings.HasPrefix(secret, hybridSecret) {
		key, err := age.ParseHybridIdentity(secret)
		if err != nil {
			return identity{}, err
		}
		return identity{key, secret, key.Recipient().String()}, nil
	}
	key, err := age.ParseX25519Identity(secret)
	if err != nil {
		return identity{}, err
	}
	return identity{key, secret, key.Recipient().String()}, nil
}

// identityFrom spells a seed in Bech32 (BIP 173), since age takes a private key in no other form.
func identityFrom(kind string, seed crypt.Secret) identity {
	const alphabet = "QPZRY9X8GF2TVDW0S3JN54KHCE6MUA7L"
	digits, sum := base32.NewEncoding(alphabet).WithPadding(base32.NoPadding).AppendEncode(nil, seed[:]), 1
	add := func(value int) {
		top := sum >> 25
		sum = sum&0x1ffffff<<5 ^ value
		for bit, generator := range []int{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			sum ^= top >> bit & 1 * generator
		}
	}
	for _, c := range strings.ToLower(kind) {
		add(int(c >> 5))
	}
	add(0)
	for _, c := range strings.ToLower(kind) {
		add(int(c & 31))
	}
	for _, c := range string(digits) + "QQQQQP" {
		add(strings.IndexRune(alphabet, c))
	}
	for shift := 25; shift >= 0; shift -= 5 {
		digits = append(digits, alphabet[sum>>shift&31])
	}
	made, _ := parseIdentity(kind + "1" + string(digits)) // every seed is a key
	return made
}

func isHybrid(recipient string) bool { return strings.HasPrefix(recipient, hybridRecipient) }

// parseRecipient hides the label by which age refuses to mix the two kinds, since a newsroom's keys change one at a time.
func parseRecipient(text string) (age.Recipient, error) {
	if !isHybrid(text) {
		return age.ParseX25519Recipient(text)
	}
	recipient, err := age.ParseHybridRecipient(text)
	return struct{ age.Recipient }{recipient}, err
}

func isUsable(text string) bool {
	recipient, err := parseRecipient(text)
	if err == nil { // which has checked only the length
		_, err = recipient.Wrap(make([]byte, 16))
	}
	return err == nil
}

// inHead is how an envelope's head names a recipient. A hybrid one has 2 kB, so its digest stands for it.
func inHead(recipient string) string {
	if !isHybrid(recipient) {
		return recipient
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(recipient)))
}

// ReplyKey opens a source's replies. It is an age.Identity, and an age.Recipient for what the source keeps for itself. It never prints.
type ReplyKey struct {
	main identity
	// classic is for reporters with X25519 keys, whose programs may reject a tip that names a hybrid key. It does not reveal main.
	classic identity
}

// NewReplyKey always gives the same key for a seed.
func NewReplyKey(seed crypt.Secret) *ReplyKey { return replyKeyOf(identityFrom(hybridSecret, seed)) }

// ParseReplyKey is the inverse of Export.
func ParseReplyKey(text string) (*ReplyKey, error) {
	main, err := parseIdentity(text)
	if err != nil {
		return nil, errors.New("not a key for replies")
	}
	return replyKeyOf(main), nil
}

func replyKeyOf(main identity) *ReplyKey {
	if !isHybrid(main.recipient) {
		return &ReplyKey{main, main}
	}
	return &ReplyKey{main, identityFrom(classicSecret, sha256.Sum256([]byte("lanternpost classic reply key 1 "+main.secret)))}
}

// Export returns the secret text.
func (k *ReplyKey) Export() string { return k.main.secret }

// recipientFor returns the key that a tip names for its replies.
func (k *ReplyKey) recipientFor(readers Cards) string {
	if len(readers.Classic()) > 0 {
		return k.classic.recipient
	}
	return k.main.recipient
}

// Wrap implements age.Recipient.
func (k *ReplyKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	recipient, err := parseRecipient(k.main.recipient)
	if err != nil {
		return nil, err
	}
	return recipient.Wrap(fileKey)
}

// Unwrap implements age.Identity.
func (k *ReplyKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	fileKey, err := k.main.Unwrap(stanzas)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return k.classic.Unwrap(stanzas)
	}
	return fileKey, err
}

func (k *ReplyKey) isAmong(to []string) bool { return k.main.isAmong(to) || k.classic.isAmong(to) }

func (i identity) isAmong(to []string) bool { return slices.Contains(to, inHead(i.recipient)) }

// reader is a key that opens envelopes.
type reader interface {
	age.Identity
	isAmong(to []string) bool
}

// Format implements fmt.Formatter, and hides the keys.
func (ReplyKey) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[reply key]") }
