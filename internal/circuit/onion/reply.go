package onion

import (
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
)

const (
	// MaxHeader is the room for a signed consensus header in a Verdict.
	MaxHeader = 560
	// A verdict has one of two sizes: the long one is only for a header. Entries check the
	// sizes, so that they carry no signal. Its spare bytes are zeros, which a later release may use.
	spareBytes   = 8
	shortVerdict = 4 + spareBytes
	longVerdict  = shortVerdict + 2 + MaxHeader
	timeUnit     = 100 * time.Millisecond
)

// IsReplySize reports whether a Created or Joined cell can have n bytes, before any layer.
func IsReplySize(n int) bool { return n == noiseSize+shortVerdict || n == noiseSize+longVerdict }

// ExitMemory is how long an exit answers an ended circuit's Joins as such. A client
// that waits longer for a reply may be shown the answer to a replay.
const ExitMemory = 24 * time.Second

// Verdict is a relay's answer to a build, or why it ended a leg.
type Verdict struct {
	Code       reason.Code // None if the relay accepts
	RetryAfter time.Duration
	// Early says that an exit takes the cells sent ahead of its answer.
	Early bool
	// Uptime, up to 25 s, tells a client whether an earlier run of the exit may have taken them.
	Uptime time.Duration
	// Header, with StaleEpoch, is the signed header of the consensus in force.
	Header []byte
}

// Encode returns v in a size that tells only whether it has a header.
func (v Verdict) Encode() []byte {
	b := []byte{byte(v.Code), byte(min(v.RetryAfter/timeUnit, 255)), flag(v.Early, 1), byte(min(v.Uptime/timeUnit, 255))}
	b = append(b, make([]byte, spareBytes)...)
	if len(v.Header) > 0 {
		b = append(b, make([]byte, longVerdict-shortVerdict)...)
		be.PutUint16(b[shortVerdict:], uint16(copy(b[shortVerdict+2:], v.Header)))
	}
	return b
}

// ParseVerdict is the inverse of Encode. The result shares no memory with b.
func ParseVerdict(b []byte) (Verdict, error) {
	var header []byte
	switch {
	case len(b) == longVerdict && be.Uint16(b[shortVerdict:]) <= MaxHeader:
		header = append(header, b[shortVerdict+2:][:be.Uint16(b[shortVerdict:])]...)
	case len(b) != shortVerdict:
		return Verdict{}, ErrMalformed
	}
	return Verdict{reason.Code(b[0]), time.Duration(b[1]) * timeUnit, b[2]&1 != 0, time.Duration(b[3]) * timeUnit, header}, nil
}

// Keys are what a finished handshake yields. They depend on the relay's fresh
// ephemeral key, so a replayed build never brings them back.
type Keys struct{ Forward, Backward crypt.Secret }

// Answer is a handshake that a relay has yet to finish.
type Answer struct{ handshake *crypt.Handshake }

// Seal returns the reply that carries v to the client.
func (a Answer) Seal(v Verdict) ([]byte, Keys, error) {
	reply, err := a.handshake.Write(nil, v.Encode())
	return reply, Keys{a.handshake.Forward, a.handshake.Backward}, err
}

// Pending is a handshake whose reply the client awaits.
type Pending struct{ handshake *crypt.Handshake }

// Waiting reports whether the reply has yet to come.
func (p *Pending) Waiting() bool { return p.handshake != nil }

// Open reads the reply. After a forged one it still awaits the real one.
func (p *Pending) Open(reply []byte) (Verdict, Keys, error) {
	if !p.Waiting() || !IsReplySize(len(reply)) {
		return Verdict{}, Keys{}, ErrMalformed
	}
	text, err := p.handshake.Read(reply)
	if err != nil {
		return Verdict{}, Keys{}, ErrMalformed
	}
	keys := Keys{p.handshake.Forward, p.handshake.Backward}
	p.handshake = nil
	v, err := ParseVerdict(text)
	if err != nil {
		v = Verdict{Code: reason.Protocol}
	}
	return v, keys, nil
}
