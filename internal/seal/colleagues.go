package seal

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/message"
)

// note is the direction of what reporters write to each other. No source accepts its signatures.
const note direction = "note"

// FileKeys are age's file keys, by the names of their envelopes. Each opens its own envelope, and nothing else.
type FileKeys map[string][]byte

// HandedKeys are what colleagues have given as file keys, by the names of the envelopes. Any token can post a false one.
type HandedKeys map[string][][]byte

func nameOf(header []*age.Stanza) string {
	sum := sha256.New()
	for _, stanza := range header {
		sum.Write(stanza.Body)
	}
	return hex.EncodeToString(sum.Sum(nil)[:16])
}

// opener is an age.Identity that falls back on the keys which were handed over, and notes what it has used.
type opener struct {
	own    age.Identity
	handed HandedKeys
	start  bytes.Buffer // what has been read until Unwrap, which includes the header

	header    header
	envelope  string
	fileKey   []byte
	wasHanded bool
}

func (o *opener) Unwrap(header []*age.Stanza) (_ []byte, err error) {
	o.header, o.envelope = header, nameOf(header)
	if o.fileKey, err = o.own.Unwrap(header); err != nil {
		if at := slices.IndexFunc(o.handed[o.envelope], o.fits); at >= 0 {
			o.fileKey, o.wasHanded, err = o.handed[o.envelope][at], true, nil
		}
	}
	return slices.Clone(o.fileKey), err
}

func (o *opener) fits(fileKey []byte) bool {
	_, err := age.DecryptHeader(o.start.Bytes(), age.NewInjectedFileKeyIdentity(fileKey))
	return err == nil
}

// Write takes what is read of the envelope.
func (o *opener) Write(p []byte) (int, error) {
	if len(o.handed) > 0 && o.envelope == "" {
		o.start.Write(p)
	}
	return len(p), nil
}

// FileKey returns the envelope's name, and the key with which a colleague could open it.
func (o *Opened) FileKey() (name string, key []byte) { return o.opener.envelope, o.opener.fileKey }

// With returns a Key that also opens the envelopes which were handed over.
func (k *Key) With(handed HandedKeys) *Key {
	with := *k
	with.handed = handed
	return &with
}

// CardID is a short form of a card, which tells apart the keys that one name has had. It is empty for none.
type CardID string

// ID returns the card's.
func (c Card) ID() CardID { return CardID(fmt.Sprintf("%s:%x", c.Name, c.signer[:8])) }

// Name returns the reporter's.
func (id CardID) Name() string {
	name, _, _ := strings.Cut(string(id), ":")
	return name
}

// Readers returns those among all for whom an envelope was sealed.
func (all Cards) Readers(o *Opened) (readers []CardID) {
	for _, c := range all {
		if slices.Contains(o.To, inHead(c.recipient)) {
			readers = append(readers, c.ID())
		}
	}
	return readers
}

// Writer returns the one among all who has signed an envelope, or "".
func (all Cards) Writer(o *Opened) CardID {
	if i := slices.IndexFunc(all, func(c Card) bool { return c.signer == o.From }); i >= 0 {
		return all[i].ID()
	}
	return ""
}

// Named returns those among all that have one of some names.
func (all Cards) Named(names ...string) Cards {
	return slices.DeleteFunc(slices.Clone(all), func(c Card) bool { return !slices.Contains(names, c.Name) })
}

// andColleagues returns the recipients of what a reporter writes.
func (k *Key) andColleagues(colleagues Cards) []string {
	to := []string{k.Card().recipient}
	for _, c := range colleagues {
		if c.recipient != to[0] {
			to = append(to, c.recipient)
		}
	}
	return to
}

// OpenAnyReply opens a reply's text, whoever has signed it. [Cards.Writer] says who.
func (k *Key) OpenAnyReply(from io.Reader, stream message.StreamID) (*Opened, error) {
	return open(from, reply, k.identity, k.handed, stream, false)
}

// SealNote writes what only this reporter and some colleagues can open. It takes any Subject last.
func (k *Key) SealNote(to io.Writer, stream message.StreamID, colleagues Cards, content io.Reader, subject ...age.Recipient) error {
	return write(to, note, k.signer(), head{Stream: stream, To: k.andColleagues(colleagues), Proof: rand.Text()}, content, subject...)
}

// OpenNote opens a note, whoever has signed it. [Cards.Writer] says who.
func (k *Key) OpenNote(from io.Reader, stream message.StreamID) (*Opened, error) {
	return open(from, note, k.identity, k.handed, stream, false)
}
