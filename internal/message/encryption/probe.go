package encryption

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// MaxProbeSize bounds each direction of a probe.
const MaxProbeSize = 128 << 10

// Probe is followed by Up bytes, which the inbox discards. It then answers with Down bytes.
type Probe struct{ Up, Down uint32 }

var probePadding [MaxProbeSize]byte

// Send returns once the inbox's answer has arrived whole.
func (p Probe) Send(secure net.Conn) error {
	var request bytes.Buffer // written at once, as a hello and a message are
	_ = message.WriteFrames(&request, message.Frame{Kind: message.KindProbe, Fields: p})
	request.Write(probePadding[:p.Up])
	if _, err := request.WriteTo(secure); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, secure, int64(p.Down))
	return err
}

// SendAsSource opens raw as a source does, with early data if prekey is not nil, and sends the probe.
func (p Probe) SendAsSource(ctx context.Context, raw net.Conn, inbox keys.ID, prekey *Prekey) (err error) {
	var secure net.Conn
	if prekey == nil {
		secure, err = Handshake(ctx, raw, inbox)
	} else {
		secure, err = StartEarly(raw, inbox, prekey, func(bool) {})
	}
	if err != nil {
		return err
	}
	return p.Send(secure)
}

// AnswerProbe takes the body of a KindProbe frame. The connection must have a deadline, and is to be closed afterwards.
func AnswerProbe(secure io.ReadWriter, body []byte) error {
	p, _, err := message.Decode[Probe](body)
	if err != nil {
		return err
	}
	if max(p.Up, p.Down) > MaxProbeSize {
		return message.ErrTooLarge
	}
	if p.Up > earlyAllowance/2 && p.Down > 0 { // like the answer to a hello, this ends early data
		p.Down--
		if _, err := secure.Write(probePadding[:1]); err != nil {
			return err
		}
	}
	if _, err := io.CopyN(io.Discard, secure, int64(p.Up)); err != nil {
		return err
	}
	var reading sync.WaitGroup
	reading.Go(func() { _, _ = secure.Read(make([]byte, 1)) }) // lets the handshake finish, and waits for the prober to close
	defer reading.Wait()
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
