package message

import (
	"crypto/ed25519"
	"net"
)

// HelloFrame returns the hello for a connection that Handshake has secured, or that may use early data.
func (s State) HelloFrame(secure net.Conn) Frame { return s.helloFrame(secure, false, 0) }

func (s State) helloFrame(secure net.Conn, wholeRecall bool, finished uint64) Frame {
	var proof Additions
	if s.Signs() {
		key := s.Secret.signingKey()
		signature := [ed25519.SignatureSize]byte(key.Sign(helloPurpose, binding(secure)))
		proof = proof.With(tagSignature, Encode(nil, signatureProof{key.ID(), signature}))
	} else {
		proof = proof.With(tagSecret, Encode(nil, secretProof{s.Secret, s.Expiry}))
	}
	if s.Attachment != (AttachmentID{}) {
		proof = proof.With(tagFinished, Encode(nil, max(finished, s.File.Number)))
	}
	return Frame{Kind: KindHello, Fields: s.Hello, Payload: proof.withRecall(s.recall(wholeRecall))}
}

// age is called with the lock held. It leaves out what the rest of a hello says.
func (s *Stream) age() Age {
	return Age{Heard: s.heardFences, WantsFence: s.route.Resumed || s.repeated}
}
