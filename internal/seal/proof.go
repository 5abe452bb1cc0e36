package seal

import (
	"bytes"
	"crypto/sha256"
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

var proofForm = regexp.MustCompile(`^[[:alnum:]]{0,64}$`)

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
// One from an earlier release has none of its own, and takes its stream's.
func ProvesEnvelope(proofs []string, stream message.StreamID, start []byte) bool {
	var stanzas header
	_, _ = age.Decrypt(bytes.NewReader(start), &stanzas) // which always fails
	i := slices.IndexFunc(stanzas, func(s *age.Stanza) bool { return s.Type == proofStanza })
	if i < 0 {
		return len(stanzas) > 0 && ProvesStream(proofs, stream)
	}
	return slices.ContainsFunc(proofs, func(proof string) bool { return bytes.Equal(new(digestOf(proof))[:], stanzas[i].Body) })
}
