package seal

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"

	"filippo.io/age"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// An envelope does not name its reporters, so an inbox asks them for proofs, which open nothing.
// A stream's proof is its source's public key, which is inside every tip. An envelope's is a secret whose digest is in its header.

const proofStanza = "lanternpost-proof"

var proofForm = regexp.MustCompile(`^[[:alnum:]]{1,64}$`)

// proofDigest is an age.Recipient that only adds its stanza to the header.
type proofDigest [sha256.Size]byte

func digestOf(proof string) proofDigest { return sha256.Sum256([]byte(proof)) }

func (d proofDigest) Wrap([]byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: proofStanza, Body: d[:]}}, nil
}

// header is an age.Identity that only notes the stanzas.
type header []*age.Stanza

func (h *header) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	*h = stanzas
	return nil, age.ErrIncorrectIdentity
}

func headerOf(start []byte) (stanzas header) {
	_, _ = age.Decrypt(bytes.NewReader(start), &stanzas) // which always fails
	return stanzas
}

// StreamProof shows that its holder has opened a tip of the stream.
func (o *Opened) StreamProof() string { return o.From.String() }

// ReplyProof shows that a reporter has written the reply with a ReplyFileName, which a text has too.
func (k *Key) ReplyProof(fileName string) string {
	proof := k.seed.Derive("lanternpost reply proof 1 " + fileName)
	return fmt.Sprintf("%x", proof[:16])
}

// ProvesStream reports whether one of some proofs is a stream's.
func ProvesStream(proofs []string, stream message.StreamID) bool {
	return slices.ContainsFunc(proofs, func(proof string) bool {
		key, err := keys.ParseID(proof)
		return err == nil && message.IDOfKey(key) == stream
	})
}

// ProvesEnvelope reports whether one of some proofs is that of the envelope with the given start.
// One whose header is longer than any honest writer's takes its stream's.
func ProvesEnvelope(proofs []string, stream message.StreamID, start []byte) bool {
	stanzas := headerOf(start)
	if len(stanzas) == 0 {
		return IsSealed(start) && len(start) >= message.ChunkSize && ProvesStream(proofs, stream)
	}
	digest := stanzas.body(proofStanza)
	return slices.ContainsFunc(proofs, func(proof string) bool {
		return bytes.Equal(new(digestOf(proof))[:], digest) || isHeaderKey(proof, start)
	})
}

// body returns that of one of our stanzas, which an earlier release's envelope may lack.
func (h header) body(kind string) []byte {
	if i := slices.IndexFunc(h, func(s *age.Stanza) bool { return s.Type == kind }); i >= 0 {
		return h[i].Body
	}
	return nil
}

// fittingProof returns the proof that a writer has named, if an inbox would take it. Otherwise it returns the key
// of age's own check of the header, which only a reader can derive and which does not open the content.
func (o *opener) fittingProof(named string) string {
	if proofForm.MatchString(named) && bytes.Equal(new(digestOf(named))[:], o.header.body(proofStanza)) { // it goes into a request's header
		return named
	}
	key, _ := hkdf.Key(sha256.New, o.fileKey, nil, "header", sha256.Size) // which fails only for other lengths
	return hex.EncodeToString(key)
}

// isHeaderKey makes that check, as age's specification has it.
func isHeaderKey(proof string, start []byte) bool {
	const footer = "\n---"
	key, err := hex.DecodeString(proof)
	covered, rest, _ := bytes.Cut(start, []byte(footer+" "))
	if err != nil || len(key) != sha256.Size {
		return false
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(covered)
	mac.Write([]byte(footer))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return hmac.Equal(base64.RawStdEncoding.AppendEncode(nil, mac.Sum(nil)), line)
}
