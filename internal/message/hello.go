package message

import (
	"crypto/ed25519"
	"errors"

	"lanternpost/internal/base/keys"
)

// A hello proves that the source owns its stream by signing a binding, which stands for this
// one connection. So whoever reads a hello, now or later, cannot pass for the source.
const helloPurpose = "lanternpost hello 3"

// errUnsigned is no Code, so the inbox hangs up without a refusal. An exit can cause it, by changing
// or removing an opening, and must not be able to end a stream or to have the inbox take the blame.
var errUnsigned = errors.New("the hello is not signed for this connection")

type signatureProof struct {
	Key       keys.ID
	Signature [ed25519.SignatureSize]byte
}

// secretProof is how a stream that version 1 or 2 began proves itself, since its ID is a hash of its secret.
type secretProof struct {
	Secret Secret
	Expiry Day
}

// Greeting is a hello with its additions. ParseHello returns one only if its proof is good.
type Greeting struct {
	Hello
	Stream StreamID
	Expiry Day // zero, unless version 1 began the stream
	Age    Age
	Shown  MarkSet // the source's marks
	Reader Reader
	Recent *Recent // if the hello answers ErrRecall
	// CountsOnly asks for replies without their bodies.
	CountsOnly bool
	// Old says that the source is a program from before there were marks. It counts as showing OldMark.
	Old bool
}

// Age shows an inbox whether a hello was made after a refusal. One that was not may be a crashed run's, which an
// exit delivers late. The order of arrival cannot show that, since a hello can be as late as its messages.
type Age struct {
	// Heard is how many fenced refusals the inbox has told this run of.
	Heard uint64
	// Reached is how many messages the source knew to be saved, or for an upload how many files.
	Reached uint64
	// WantsFence says that other copies of what follows may be on their way, which a refusal must stop.
	WantsFence bool
}

// Frame returns the hello for the connection with this binding. It shows the stream's secret only if the ID is a hash of that.
func (g Greeting) Frame(secret Secret, binding []byte) Frame {
	var additions Additions
	if g.Stream == IDOf(secret, g.Expiry) {
		additions = additions.With(tagSecret, Encode(nil, secretProof{secret, g.Expiry}))
	} else {
		key := secret.SigningKey()
		signature := [ed25519.SignatureSize]byte(key.Sign(helloPurpose, binding))
		additions = additions.With(tagSignature, Encode(nil, signatureProof{key.ID(), signature}))
	}
	if g.Attachment != (AttachmentID{}) {
		additions = additions.With(tagFinished, Encode(nil, g.File.Number))
	}
	if g.Recent != nil {
		additions = additions.WithRecent(*g.Recent)
	}
	additions = additions.WithShown(g.Shown, g.Reader).With(tagWantsFence, Encode(nil, g.Age.WantsFence))
	if g.Age.Heard != 0 {
		additions = additions.With(TagFence, Encode(nil, g.Age.Heard))
	}
	if g.CountsOnly {
		additions = additions.With(tagCountsOnly, []byte{1})
	}
	return Frame{Kind: KindHello, Fields: g.Hello, Payload: additions}
}

// ParseHello reads the body of a hello that arrived on the connection with this binding.
func ParseHello(binding, body []byte) (Greeting, error) {
	if len(body) > 0 && body[0] != Version {
		return Greeting{}, ErrVersion
	}
	hello, additions, err := DecodeWithAdditions[Hello](body)
	if err != nil {
		return Greeting{}, err
	}
	greeting := Greeting{Hello: hello, Age: hello.age(additions), CountsOnly: additions.Get(tagCountsOnly) != nil}
	if greeting.Stream, greeting.Expiry, err = additions.provenStream(binding); err != nil {
		return Greeting{}, err
	}
	if greeting.Old = additions.Get(tagShown) == nil; greeting.Old {
		greeting.Shown = SetOf(OldMark)
		return greeting, nil
	}
	if greeting.Shown, greeting.Reader, err = additions.Shown(); err == nil {
		greeting.Recent, err = additions.Recent()
	}
	return greeting, err
}

// provenStream checks a hello's proof, and returns whose it is.
func (a Additions) provenStream(binding []byte) (_ StreamID, expiry Day, _ error) {
	if old, _, err := Decode[secretProof](a.Get(tagSecret)); err == nil {
		return IDOf(old.Secret, old.Expiry), old.Expiry, nil
	}
	proof, _, err := Decode[signatureProof](a.Get(tagSignature))
	if err != nil || binding == nil || !proof.Key.Verify(helloPurpose, binding, proof.Signature[:]) {
		return StreamID{}, 0, errUnsigned
	}
	return IDOfKey(proof.Key), 0, nil
}

// age takes an addition that is missing for zero.
func (h Hello) age(additions Additions) Age {
	age := Age{Reached: h.Saved.Number}
	age.WantsFence, _, _ = Decode[bool](additions.Get(tagWantsFence))
	age.Heard, _, _ = Decode[uint64](additions.Get(TagFence))
	if h.Side() {
		age.Reached, _, _ = Decode[uint64](additions.Get(tagFinished))
	}
	return age
}
