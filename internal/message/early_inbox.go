package message

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"lanternpost/internal/base/accept"
)

// earlyTimeout bounds each silence in the handshake of a connection that is already in use.
const earlyTimeout = time.Minute

// acceptEarly follows a connection's first byte.
func (s *Server) acceptEarly(raw net.Conn) (net.Conn, error) {
	encoded := make([]byte, binary.Size(opening{}))
	if _, err := io.ReadFull(raw, encoded[1:]); err != nil {
		return nil, err
	}
	head, _, _ := Decode[opening](encoded)
	if head.HelloSize > maxClientHello {
		return nil, errBadEarlyData
	}
	clientHello := make([]byte, head.HelloSize)
	if _, err := io.ReadFull(raw, clientHello); err != nil {
		return nil, err
	}
	data := earlyReader{from: raw}
	sealed, err := data.readSealed()
	if err != nil {
		return nil, err
	}
	digest := digestOpening(&head, clientHello)
	decline := func(config *tls.Config) net.Conn {
		return &declined{accept.TLS(readingFrom{raw, io.MultiReader(bytes.NewReader(clientHello), &skipper{data}, raw)}, config), digest}
	}
	held := s.prekeys.find(head.Prekey)
	if held == nil && s.Alone {
		return decline(s.announcing(goneProtocol(head.Prekey))), nil
	}
	recipient, text := s.prekeys.open(held, head.Encap[:], clientHello, sealed)
	if len(text) == 0 {
		return decline(s.plain), nil
	}
	data.open, data.unread = recipient.Open, text
	c, salt := &earlyInbox{openingDigest: digest, data: data, shaken: make(chan struct{})}, make([]byte, saltSize)
	rand.Read(salt)
	if c.seal, _, err = answerCipher(recipient.Export, salt); err != nil {
		return nil, err
	}
	silence := time.AfterFunc(math.MaxInt64, func() { _ = c.Close() })
	c.data.from = renewing{raw, silence}
	c.wire = &inboxWire{corkedConn: corkedConn{Conn: raw, corked: true}, from: c.data.from, clientHello: clientHello, paused: make(chan struct{}), resume: make(chan struct{})}
	c.resume = sync.OnceFunc(func() { close(c.wire.resume) })
	c.TLSConn = accept.TLS(c.wire, s.early)
	go func() {
		defer close(c.shaken)
		silence.Reset(earlyTimeout)
		defer silence.Stop()
		c.failure, c.wire.from = c.Handshake(), raw
	}()
	select {
	case <-c.wire.paused:
		c.flight = append(c.wire.uncork(), salt...)
		return c, nil
	case <-c.shaken:
		return nil, c.failure
	}
}

// renewing puts off a timer, unless that has been stopped, whenever it reads something.
type renewing struct {
	io.Reader
	timer *time.Timer
}

func (r renewing) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 && r.timer.Stop() {
		r.timer.Reset(earlyTimeout)
	}
	return n, err
}

func (s *Server) announcing(protocol string) *tls.Config {
	config := s.plain.Clone()
	config.NextProtos = []string{protocol}
	return config
}

// open returns the text of a connection's first record, or nothing if it has to be declined.
func (r *prekeyRing) open(held *heldPrekey, encap, clientHello, sealed []byte) (*hpke.Recipient, []byte) {
	if held == nil {
		return nil, nil
	}
	recipient, err := hpke.NewRecipient(encap, held.private, earlyKDF, earlyAEAD, earlyInfo(clientHello))
	if err != nil {
		return nil, nil
	}
	text, err := recipient.Open(nil, sealed)
	if err != nil {
		return nil, nil
	}
	name, err := recipient.Export("name", 20)
	if err != nil || !r.firstUse(held, [20]byte(name)) {
		return nil, nil
	}
	return recipient, text
}

// declined is a TLS connection from a source whose early data is not taken.
type declined struct {
	*accept.TLSConn
	openingDigest
}

// skipper discards declined early data, and then reports the end of its input.
type skipper struct{ earlyReader }

func (s *skipper) Read([]byte) (int, error) {
	for {
		sealed, err := s.readSealed()
		if err != nil {
			return 0, err
		} else if len(sealed) == tagSize {
			return 0, io.EOF
		}
	}
}

// earlyInbox is a TLS connection from a source whose early data is taken. It must be closed.
type earlyInbox struct {
	*accept.TLSConn
	openingDigest
	wire    *inboxWire
	data    earlyReader
	resume  func()        // lets the handshake read the source's Finished
	shaken  chan struct{} // closed once the handshake is over
	failure error         // of the handshake
	past    bool          // the reader's: only TLS is left to read

	// The writer's.
	flight []byte       // the inbox's part of the handshake, until it goes with the first answer
	seal   recordCipher // nil once the end has been written
	sent   int
}

// inboxWire is the connection as TLS sees it. After the ClientHello, it pauses for the early data.
type inboxWire struct {
	corkedConn
	from           io.Reader // which renews the handshake's time, until that is over
	clientHello    []byte
	paused, resume chan struct{}
}

func (w *inboxWire) Read(p []byte) (int, error) {
	if len(w.clientHello) > 0 {
		n := copy(p, w.clientHello)
		w.clientHello = w.clientHello[n:]
		return n, nil
	}
	if w.clientHello != nil {
		w.clientHello = nil
		close(w.paused)
		<-w.resume
	}
	return w.from.Read(p)
}

func (c *earlyInbox) Read(p []byte) (int, error) {
	if c.past {
		return c.TLSConn.Read(p)
	}
	n, err := c.data.read(p)
	if n > 0 {
		return n, nil
	} else if err != nil {
		c.Close()
		return 0, err
	}
	c.resume()
	if <-c.shaken; c.failure != nil {
		return 0, c.failure
	}
	c.past = true
	return c.TLSConn.Read(p)
}

func (c *earlyInbox) Write(p []byte) (int, error) {
	if c.seal == nil {
		return c.TLSConn.Write(p)
	}
	early, err := c.writeEarly(p)
	if err != nil || early == len(p) {
		return early, err
	}
	if <-c.shaken; c.failure != nil {
		return early, c.failure
	}
	end, err := appendRecord(nil, c.seal, nil)
	if err != nil {
		return early, err
	}
	c.wire.prefixNextWrite(end)
	c.seal = nil
	n, err := c.TLSConn.Write(p[early:])
	return early + n, err
}

// writeEarly sends as much of p as may go early.
func (c *earlyInbox) writeEarly(p []byte) (int, error) {
	p = p[:min(len(p), earlyAllowance-c.sent)]
	if len(p) == 0 || c.flight == nil && closed(c.shaken) {
		return 0, nil
	}
	out, err := appendRecord(c.flight, c.seal, p)
	if err != nil {
		return 0, err
	}
	c.flight, c.sent = nil, c.sent+len(p)
	_, err = c.wire.Conn.Write(out)
	return len(p), err
}

// Close ends the connection without a word, and the handshake with it.
func (c *earlyInbox) Close() error {
	err := c.wire.Close()
	c.resume()
	<-c.shaken
	return err
}

func closed[T any](signal <-chan T) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
