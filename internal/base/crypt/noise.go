package crypt

import (
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

// PublicSize is the size of an X25519 public key.
const PublicSize = x25519.Size

var suite = noise.NewCipherSuite(curve{}, noise.CipherAESGCM, noise.HashSHA256)

// Pair is an X25519 key pair.
type Pair struct {
	Secret Secret
	Public [PublicSize]byte
}

// NewPair returns the pair whose private key is secret.
func NewPair(secret Secret) Pair {
	p := Pair{Secret: secret}
	x25519.KeyGen((*x25519.Key)(&p.Public), (*x25519.Key)(&p.Secret))
	return p
}

// Handshake is one side of a two-message Noise handshake: NK, or IK where the
// initiator has a key of its own.
type Handshake struct {
	state *noise.HandshakeState
	// Forward and Backward are set by the second message. The initiator seals
	// with Forward.
	Forward, Backward Secret
}

// Initiate starts a handshake with the holder of peer. own may be nil.
func Initiate(prologue []byte, own *Pair, peer [PublicSize]byte) *Handshake {
	return start(noise.Config{Initiator: true, Prologue: prologue, PeerStatic: peer[:]}, own, own != nil)
}

// Respond awaits a handshake, from an initiator that has a key if mutual is set.
func Respond(prologue []byte, own *Pair, mutual bool) *Handshake {
	return start(noise.Config{Prologue: prologue}, own, mutual)
}

func start(config noise.Config, own *Pair, mutual bool) *Handshake {
	config.CipherSuite, config.Pattern = suite, noise.HandshakeNK
	if mutual {
		config.Pattern = noise.HandshakeIK
	}
	if own != nil {
		config.StaticKeypair = noise.DHKey{Private: own.Secret[:], Public: own.Public[:]}
	}
	return &Handshake{state: must(noise.NewHandshakeState(config))}
}

// Write appends the next message to out.
func (h *Handshake) Write(out, payload []byte) ([]byte, error) {
	return h.keep(h.state.WriteMessage(out, payload))
}

// Read returns the next message's payload. After a message that fails to
// decrypt, it may be tried on another.
func (h *Handshake) Read(message []byte) ([]byte, error) {
	return h.keep(h.state.ReadMessage(nil, message))
}

// Peer returns the initiator's key, once a mutual handshake's first message is read.
func (h *Handshake) Peer() [PublicSize]byte { return [PublicSize]byte(h.state.PeerStatic()) }

func (h *Handshake) keep(text []byte, forward, backward *noise.CipherState, err error) ([]byte, error) {
	if forward != nil {
		h.Forward, h.Backward = forward.UnsafeKey(), backward.UnsafeKey()
	}
	return text, err
}

// curve is Noise's 25519 on CIRCL. The library's own derives the public key
// again for every exchange, and handshakes run between a relay's packets.
type curve struct{}

func (curve) GenerateKeypair(io.Reader) (noise.DHKey, error) {
	p := NewPair(NewSecret())
	return noise.DHKey{Private: p.Secret[:], Public: p.Public[:]}, nil
}

func (curve) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		// An error would leave the library's state half advanced, and the real reply
		// unreadable. A key that nobody knows fails at the tag, which it undoes.
		shared = x25519.Key(NewSecret())
	}
	return shared[:], nil
}

func (curve) DHLen() int     { return x25519.Size }
func (curve) DHName() string { return "25519" }
