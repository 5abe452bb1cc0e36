package seal

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"lanternpost/internal/message"
)

// Source is a source's end of a sealed conversation.
type Source struct {
	Secret    message.Secret // its stream's
	ReplyKey  *ReplyKey
	Reporters Cards
	Former    Cards  // whose replies it no longer takes
	For       string // the one whom a letter's writer has chosen, if any
}

// Seal writes a tip for all of s.Reporters. It signs with the key of which the stream's ID is a digest,
// so nobody else can add a tip to that stream, or name another key for its replies.
func (s *Source) Seal(to io.Writer, label Label, content io.Reader) error {
	signer := s.Secret.SigningKey()
	h := head{Label: label, Stream: message.IDOfKey(signer.ID()), ReplyTo: s.ReplyKey.recipientFor(s.Reporters), Proof: rand.Text()}
	for _, card := range s.Reporters {
		h.To = append(h.To, card.recipient)
	}
	return write(to, tip, signer, h, content)
}

// ReturnAddress is a stream, with the key that its own source has named for replies.
type ReturnAddress struct {
	stream    message.StreamID
	recipient string
}

// IsUsable reports whether anything can be sealed for it, which a point of low order rules out.
func (a ReturnAddress) IsUsable() bool { return isUsable(a.recipient) }

// OpenTip opens what the inbox holds of a stream, if that stream's source has signed it.
func (k *Key) OpenTip(from io.Reader, stream message.StreamID, isFile bool) (*Opened, ReturnAddress, error) {
	o, err := open(from, tip, k.identity, k.handed, stream, isFile)
	if err != nil {
		return nil, ReturnAddress{}, err
	} else if _, err := parseRecipient(o.ReplyTo); err != nil || message.IDOfKey(o.From) != stream {
		return nil, ReturnAddress{}, ErrForged
	}
	return o, ReturnAddress{stream, o.ReplyTo}, nil
}

// SealReply writes a reply, which the reporter and some colleagues can open too. A source takes only one with each tag, so the tag must depend on the content.
func (k *Key) SealReply(to io.Writer, address ReturnAddress, label Label, written time.Time, content io.Reader, colleagues ...Card) error {
	h := head{Label: label, Stream: address.stream, To: append([]string{address.recipient}, k.andColleagues(colleagues)...), Written: written.Unix()}
	h.Proof = k.ReplyProof(ReplyFileName(label.Tag))
	return write(to, reply, k.signer(), h, content)
}

// OpenOwnReply opens a text that SealReply wrote for a stream.
func (k *Key) OpenOwnReply(from io.Reader, stream message.StreamID) (*Opened, error) {
	o, err := k.OpenAnyReply(from, stream)
	if err == nil && o.From != k.signer().ID() {
		return nil, ErrForged
	}
	return o, err
}

// Reply is an envelope that a reporter has signed.
type Reply struct {
	*Opened
	Reporter string
	Time     time.Time     // by the reporter's clock
	Print    message.Print // the same for every copy
}

// lastSecond is late in the year 9999, beyond which JSON has no time in any zone.
const lastSecond = 253_402_000_000

// OpenReply opens a reply, if one of s.Reporters has signed it for this conversation.
func (s *Source) OpenReply(from io.Reader, isFile bool) (Reply, error) {
	o, err := open(from, reply, s.ReplyKey, nil, message.IDOfKey(s.Secret.SigningKey().ID()), isFile)
	if err != nil {
		return Reply{}, err
	}
	signed := func(c Card) bool { return c.signer == o.From }
	i := slices.IndexFunc(s.Reporters, signed)
	if former := slices.IndexFunc(s.Former, signed); i < 0 && former >= 0 {
		return Reply{}, fmt.Errorf("it is signed with a key of %s that the newsroom's invitation no longer has%.0w", s.Former[former].Name, ErrRejected)
	} else if i < 0 {
		return Reply{}, ErrForged
	}
	sum := sha256.Sum256(append(o.From[:], o.Tag...))
	return Reply{o, s.Reporters[i].Name, time.Unix(min(max(o.Written, 0), lastSecond), 0), message.Print(sum[:])}, nil
}
