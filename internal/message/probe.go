package message

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"

	"lanternpost/internal/base/keys"
)

const (
	// KindProbe opens a connection in place of a hello. It is how an authority tests that
	// relays carry data, with what looks to them like a message and its receipt or reply.
	KindProbe Kind = 0x40
	// MaxProbeSize bounds each direction of a probe.
	MaxProbeSize = 128 << 10
)

// Probe is followed by Up bytes, which the inbox discards. It then answers with Down bytes.
type Probe struct{ Up, Down uint32 }

var probePadding [MaxProbeSize]byte

// Send returns once the inbox's answer has arrived whole.
func (p Probe) Send(secure net.Conn) error {
	var request bytes.Buffer // written at once, as a hello and a message are
	_ = WriteFrames(&request, Frame{Kind: KindProbe, Fields: p})
	request.Write(probePadding[:p.Up])
	if _, err := request.WriteTo(secure); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, secure, int64(p.Down))
	return err
}

// AnswerProbe takes the body of a KindProbe frame. The connection is to be closed afterwards.
func AnswerProbe(secure io.ReadWriter, body []byte) error {
	p, _, err := Decode[Probe](body)
	if err != nil {
		return err
	}
	if max(p.Up, p.Down) > MaxProbeSize {
		return ErrTooLarge
	}
	if _, err := io.CopyN(io.Discard, secure, int64(p.Up)); err != nil {
		return err
	}
	_, err = secure.Write(probePadding[:p.Down])
	return err
}

// Identify returns the key of the inbox at the far end of raw, if one is there and answers probes.
func Identify(ctx context.Context, raw net.Conn) (keys.ID, error) {
	config := baseTLS()
	config.InsecureSkipVerify = true // the key is what is asked for
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return keys.ID{}, err
	}
	key, ok := conn.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return keys.ID{}, ErrWrongInbox
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	// A refusal is shorter than this answer.
	return keys.ID(key), Probe{Down: 1024}.Send(conn)
}
