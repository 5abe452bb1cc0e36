// Package seal keeps tips and replies from an inbox's operator. Each text or file is signed
// with Ed25519, together with who it is from and for, and then encrypted with age. internal/message/FORMAT.md has the format.
package seal

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"filippo.io/age"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

const (
	// MaxText leaves room in a message for the largest envelope.
	MaxText = message.MaxSize - 64<<10
	// FileName is what the inbox sees of the name of every tip's file.
	FileName = "sealed.age"

	ageIntro   = "age-encryption.org/v1\n"
	bufferSize = 128 << 10
	// After its header, age adds ageTag bytes to each ageChunk or part of one.
	ageChunk, ageTag = 64 << 10, 16
)

// Why an envelope is not accepted. Any other error is that of whatever it was read from.
var (
	ErrRejected  = errors.New("rejected")
	ErrUnsealed  = fmt.Errorf("it is neither sealed nor signed%.0w", ErrRejected)
	ErrForOthers = fmt.Errorf("it is sealed for someone else, or has been altered%.0w", ErrRejected)
	ErrForged    = fmt.Errorf("it is altered, forged or from another conversation%.0w", ErrRejected)
)

// ReplyFileName is what the inbox sees of the name of a reply's file. It has the tag, which the
// inbox knows as the reply's key, so that the reporter can find its own reply again.
func ReplyFileName(tag string) string { return fmt.Sprintf("sealed-%.16s.age", tag) }

// IsFileName reports whether a name is FileName, or one from ReplyFileName.
var IsFileName = regexp.MustCompile(`^sealed(-[0-9a-f]{16})?\.age$`).MatchString

// ErrNoReporter means that there is no key to seal to.
var ErrNoReporter = errors.New("this conversation has no reporter")

// direction keeps the signatures of tips and of replies apart.
type direction string

const tip, reply direction = "tip", "reply"

func (d direction) ofHead() string  { return "lanternpost " + string(d) + " head 1" }
func (d direction) ofWhole() string { return "lanternpost " + string(d) + " 1" }

// Label is what a writer says of one text or file.
type Label struct {
	// Tag stays the same if it is sealed again for a repeat.
	Tag string `json:"tag"`
	// Was is the Tag that the fifth release gave a file, if that was another. Either marks a repeat.
	Was    string `json:"was,omitzero"`
	IsFile bool   `json:"file,omitzero"`
	Name   []byte `json:"name,omitzero"`
}

type head struct {
	Label
	Stream  message.StreamID `json:"stream"`
	From    keys.ID          `json:"from"`
	To      []string         `json:"to"`
	ReplyTo string           `json:"reply_to,omitzero"`
	Proof   string           `json:"proof,omitzero"`
	Written int64            `json:"written,omitzero"` // only a reply's, since a tip's would date its source
}

func write(to io.Writer, d direction, signer *keys.Identity, h head, content io.Reader, stanzas ...age.Recipient) error {
	var recipients []age.Recipient
	h.To = slices.Clone(h.To)
	for i, text := range h.To {
		recipient, err := parseRecipient(text)
		if err != nil {
			return err
		}
		recipients, h.To[i] = append(recipients, recipient), inHead(text)
	}
	h.From = signer.ID()
	text, _ := json.Marshal(h) // all of it encodes
	start := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(text))), text, signer.Sign(d.ofHead(), text))
	sealed, err := age.Encrypt(to, slices.Concat(recipients, []age.Recipient{digestOf(h.Proof)}, stanzas)...)
	if err != nil {
		return err
	}
	sum := sha256.New()
	if _, err := io.Copy(io.MultiWriter(sealed, sum), io.MultiReader(bytes.NewReader(start), content)); err != nil {
		return err
	} else if _, err := sealed.Write(signer.Sign(d.ofWhole(), sum.Sum(nil))); err != nil {
		return err
	}
	return sealed.Close()
}

// IsSealed reports whether a text looks like an envelope.
func IsSealed(text []byte) bool { return bytes.HasPrefix(text, []byte(ageIntro)) }

// IsEnvelope is false even for a text that only starts like one.
func IsEnvelope(text []byte) bool { return IsSealed(text) && !utf8.Valid(text) }

// Opened is an envelope whose label is checked. Its content is its writer's only once Read has returned io.EOF.
type Opened struct {
	head
	direction direction
	opener    opener
	carrier   *carrier
	plain     *bufio.Reader
	sum       hash.Hash
	ended     error

	headerSize, headSize int64 // age's own, and all that precedes the content within that
}

// SizeWithin returns the size of the content, if the whole envelope has the given one.
func (o *Opened) SizeWithin(envelope int64) int64 {
	payload := envelope - o.headerSize
	chunks := (payload-1)/(ageChunk+ageTag) + 1
	return max(0, payload-chunks*ageTag-o.headSize-ed25519.SignatureSize)
}

// carrier remembers a failure of the disk or the network, which must not pass for a forgery.
type carrier struct {
	io.Reader
	failure error
	read    int64
}

func (c *carrier) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if c.read += int64(n); err != nil && err != io.EOF {
		c.failure = err
	}
	return n, err
}

func (c *carrier) unlessFailed(verdict error) error {
	if c.failure != nil {
		return c.failure
	}
	return verdict
}

func open(from io.Reader, d direction, identity reader, handed HandedKeys, stream message.StreamID, isFile bool) (*Opened, error) {
	o := &Opened{direction: d, opener: opener{own: identity, handed: handed}, carrier: &carrier{Reader: from}, sum: sha256.New()}
	sealed := bufio.NewReader(io.TeeReader(o.carrier, &o.opener))
	if intro, _ := sealed.Peek(len(ageIntro)); !IsSealed(intro) {
		return nil, o.carrier.unlessFailed(ErrUnsealed)
	}
	plain, err := age.Decrypt(sealed, &o.opener)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, ErrForOthers
	}
	o.headerSize = o.carrier.read - int64(sealed.Buffered()) // age reads no further ahead in a bufio.Reader
	if o.plain = bufio.NewReaderSize(plain, bufferSize); err != nil || !o.readHead() {
		return nil, o.carrier.unlessFailed(ErrForged)
	} else if o.Stream != stream || o.IsFile != isFile || max(len(o.Name), len(o.Tag), len(o.Was)) > message.MaxNameSize || !o.opener.wasHanded && !identity.isAmong(o.To) {
		return nil, ErrForged
	}
	o.Proof = o.opener.fittingProof(o.Proof)
	return o, nil
}

func (o *Opened) readHead() (signed bool) {
	from := io.TeeReader(o.plain, o.sum)
	var size uint16
	if binary.Read(from, binary.BigEndian, &size) != nil {
		return false
	}
	text := make([]byte, int(size)+ed25519.SignatureSize)
	o.headSize = int64(binary.Size(size) + len(text))
	_, err := io.ReadFull(from, text)
	return err == nil && json.Unmarshal(text[:size], &o.head) == nil && o.From.Verify(o.direction.ofHead(), text[:size], text[size:])
}

// Read implements io.Reader. It holds back what may be the last signature, and checks that in the end.
func (o *Opened) Read(p []byte) (int, error) {
	if o.ended != nil || len(p) == 0 {
		return 0, o.ended
	}
	ahead, err := o.plain.Peek(max(o.plain.Buffered(), ed25519.SignatureSize+1))
	if len(ahead) > ed25519.SignatureSize {
		n := copy(p, ahead[:len(ahead)-ed25519.SignatureSize])
		o.sum.Write(p[:n])
		return o.plain.Discard(n)
	}
	if o.ended = io.EOF; !errors.Is(err, io.EOF) || !o.From.Verify(o.direction.ofWhole(), o.sum.Sum(nil), ahead) {
		o.ended = o.carrier.unlessFailed(ErrForged)
	}
	return 0, o.ended
}
