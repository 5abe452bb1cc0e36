package message

import (
	"crypto/ed25519"
	"net"
)

// HelloFrame returns the hello for a connection that Handshake has secured, or that may use early data.
func (s State) HelloFrame(secure net.Conn) Frame { return s.helloFrame(secure, false) }

func (s State) helloFrame(secure net.Conn, recalling bool) Frame {
	var proof Additions
	if s.Signs() {
		key := s.Secret.SigningKey()
		signature := [ed25519.SignatureSize]byte(key.Sign(helloPurpose, binding(secure)))
		proof = proof.With(tagSignature, Encode(nil, signatureProof{key.ID(), signature}))
	} else {
		proof = proof.With(tagSecret, Encode(nil, secretProof{s.Secret, s.Expiry}))
	}
	if s.Attachment != (AttachmentID{}) {
		proof = proof.With(tagFinished, Encode(nil, s.File.Number))
	}
	if recalling {
		proof = proof.WithRecent(Recent{s.recent.base.marks, s.Recent()})
	}
	return Frame{Kind: KindHello, Fields: s.Hello, Payload: proof.WithShown(s.Marks, s.Reader)}
}

// hello is called with the lock held. It notes what the connection tells the inbox, and returns a
// function that makes the frame, which may have to wait for the handshake.
func (s *Stream) hello(c *connection) func() Frame {
	state, recalling := s.state, s.recalling
	c.told, c.lastReply, c.shown = Progress{Taken: state.Taken, Kept: state.Kept}, state.Taken.Number, state.Marks
	if recalling {
		c.recalled = new(state)
	}
	age := Age{Heard: s.heardFences, WantsFence: s.route.Resumed}
	addWatch := c.watchMasthead()
	return func() Frame {
		hello := age.addTo(state.helloFrame(c.secure, recalling))
		if s.countsOnly {
			hello.Payload = Additions(hello.Payload).With(tagCountsOnly, []byte{1})
		}
		if s.route.KnownOnly {
			hello.Payload = Additions(hello.Payload).With(tagKnownOnly, []byte{1})
		}
		return addWatch(hello)
	}
}
