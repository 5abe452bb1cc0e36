package message

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"lanternpost/internal/base/keys"
)

// A hello proves that the source owns its stream by signing a binding, which stands for this
// one connection. So whoever reads a hello, now or later, cannot pass for the source.
const (
	helloPurpose = "lanternpost hello 3"
	bindingLabel = "EXPORTER-lanternpost-hello"
)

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

// Greeting is a hello whose proof has been checked.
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
	// KnownOnly asks for ErrStranger in place of a new stream.
	KnownOnly bool
	// Masthead, unless it is zero, asks for any with a later serial.
	Masthead uint64
	// Readers, unless it is zero, asks the inbox to read no more once it has a masthead with a later serial.
	Readers uint64
}

// ParseHello reads the body of a hello that arrived on secure, which Server.Accept returned.
func ParseHello(secure net.Conn, body []byte) (Greeting, error) {
	if len(body) > 0 && body[0] != Version {
		return Greeting{}, ErrVersion
	}
	hello, additions, err := DecodeWithAdditions[Hello](body)
	if err != nil {
		return Greeting{}, err
	}
	greeting := Greeting{Hello: hello, Age: hello.age(additions), CountsOnly: additions.Get(tagCountsOnly) != nil, KnownOnly: additions.Get(tagKnownOnly) != nil}
	greeting.Masthead, _, _ = Decode[uint64](additions.Get(tagMasthead)) // or else none is asked for
	greeting.Readers, _, _ = Decode[uint64](additions.Get(tagReaders))
	if greeting.Stream, greeting.Expiry, err = additions.provenStream(secure); err != nil {
		return Greeting{}, err
	}
	if additions.Get(tagShown) == nil { // a program from before there were marks
		return Greeting{}, ErrVersion
	}
	if greeting.Shown, greeting.Reader, err = additions.Shown(); err == nil {
		greeting.Recent, err = additions.Recent()
	}
	return greeting, err
}

// provenStream checks a hello's proof, and returns whose it is.
func (a Additions) provenStream(secure net.Conn) (_ StreamID, expiry Day, _ error) {
	if old, _, err := Decode[secretProof](a.Get(tagSecret)); err == nil {
		return IDOf(old.Secret, old.Expiry), old.Expiry, nil
	}
	proof, _, err := Decode[signatureProof](a.Get(tagSignature))
	if bound := binding(secure); err != nil || bound == nil || !proof.Key.Verify(helloPurpose, bound, proof.Signature[:]) {
		return StreamID{}, 0, errUnsigned
	}
	return IDOfKey(proof.Key), 0, nil
}

// binding returns what both ends of a connection know, and nobody can bring to another. It is
// nil if the handshake has failed.
func binding(secure net.Conn) []byte {
	switch secure := secure.(type) {
	case interface{ earlyBinding() []byte }:
		return secure.earlyBinding()
	case interface{ ConnectionState() tls.ConnectionState }:
		if state := secure.ConnectionState(); state.HandshakeComplete {
			exported, _ := state.ExportKeyingMaterial(bindingLabel, nil, sha256.Size)
			return exported
		}
	}
	return nil
}

// openingDigest is the binding of a connection that began with early data, taken or declined. It
// covers the source's fresh keys for HPKE and for TLS, so it is needed before the handshake ends.
type openingDigest [sha256.Size]byte

func digestOpening(head *opening, clientHello []byte) openingDigest {
	return sha256.Sum256(slices.Concat(head.Encap[:], clientHello))
}

func (d *openingDigest) earlyBinding() []byte { return d[:] }
