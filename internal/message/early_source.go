package message

import (
	"crypto/hpke"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/keys"
)

// earlySource is a TLS connection to an inbox that can be written to at once.
type earlySource struct {
	*tls.Conn
	wire   *sourceWire
	prekey hpke.PublicKey
	id     prekeyID
	// onDeclined hears that the inbox has declined early data, and whether nobody can take it later.
	// That is before anything is read, and after the last early write.
	onDeclined func(spent bool)

	opened  chan struct{} // closed once the opening is made
	shaken  chan struct{} // closed once the handshake is over
	failure error         // of the handshake
	// These say that a direction is past its early data.
	readsTLS  bool
	writesTLS atomic.Bool
	answers   earlyReader
	digest    openingDigest // set with the opening

	mu     sync.Mutex // held while writing early data
	sender *hpke.Sender
	first  []byte // the opening and the ClientHello, until they go with the first record
	sent   []byte
}

// sourceWire is the connection as TLS sees it.
type sourceWire struct {
	corkedConn
	open      func(clientHello []byte) error // nil once it has been called
	byRecords bool                           // Read must not pass the end of a TLS record
	header    []byte                         // read, and not yet passed on
	left      int                            // of the record
}

func startEarly(raw net.Conn, inbox keys.ID, prekey *Prekey, onDeclined func(spent bool)) (*earlySource, error) {
	public, err := kem.NewPublicKey(prekey.Public)
	if err != nil {
		return nil, err
	}
	c := &earlySource{prekey: public, id: prekey.id(), onDeclined: onDeclined, opened: make(chan struct{}), shaken: make(chan struct{})}
	c.wire = &sourceWire{corkedConn: corkedConn{Conn: raw}, open: c.open, byRecords: true}
	config := sourceTLS(inbox, &c.wire.corkedConn)
	config.NextProtos = []string{earlyProtocol, goneProtocol(c.id)}
	c.Conn = tls.Client(c.wire, config)
	go c.shakeHands()
	return c, nil
}

func (c *earlySource) open(clientHello []byte) error {
	encap, sender, err := hpke.NewSender(c.prekey, earlyKDF, earlyAEAD, earlyInfo(clientHello))
	if err != nil {
		return err
	}
	head := opening{Kind: opensEarlyData, Prekey: c.id, HelloSize: uint16(len(clientHello))}
	copy(head.Encap[:], encap)
	c.sender, c.first = sender, append(Encode(nil, &head), clientHello...)
	c.digest = digestOpening(&head, clientHello)
	close(c.opened)
	return nil
}

func (c *earlySource) awaitOpening() {
	select {
	case <-c.opened:
	case <-c.shaken:
	}
}

func (c *earlySource) earlyBinding() []byte {
	c.awaitOpening()
	return c.digest[:]
}

func (c *earlySource) shakeHands() {
	defer close(c.shaken)
	c.failure = c.Handshake()
	if c.failure == nil {
		c.failure = c.endEarlyData(c.ConnectionState().NegotiatedProtocol)
	}
}

func (c *earlySource) awaitHandshake() error {
	<-c.shaken
	return c.failure
}

// endEarlyData sends the end and the Finished, and repeats what the inbox has declined.
func (c *earlySource) endEarlyData(verdict string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sender, sent := c.sender, c.sent
	c.sender, c.sent, c.wire.byRecords = nil, nil, false
	end, err := appendRecord(nil, sender.Seal, nil)
	if err != nil {
		return err
	}
	c.wire.prefixNextWrite(append(end, c.wire.uncork()...))
	if verdict != earlyProtocol {
		c.onDeclined(verdict != "")
		_, err = c.Conn.Write(sent)
		return err
	}
	if _, err := c.wire.Write(nil); err != nil {
		return err
	}
	salt := make([]byte, saltSize)
	if _, err := io.ReadFull(c.wire, salt); err != nil {
		return err
	}
	c.answers.from = c.wire
	_, c.answers.open, err = answerCipher(sender.Export, salt)
	return err
}

func (c *earlySource) Read(p []byte) (int, error) {
	if c.readsTLS {
		return c.Conn.Read(p)
	}
	if err := c.awaitHandshake(); err != nil {
		return 0, err
	}
	if n, err := c.answers.read(p); n > 0 || err != nil {
		return n, err
	}
	c.readsTLS = true
	return c.Conn.Read(p)
}

func (c *earlySource) Write(p []byte) (int, error) {
	if c.writesTLS.Load() {
		return c.Conn.Write(p)
	}
	c.awaitOpening()
	early, err := c.writeEarly(p)
	if err != nil || early == len(p) {
		return early, err
	}
	if err := c.awaitHandshake(); err != nil {
		return early, err
	}
	c.writesTLS.Store(true)
	n, err := c.Conn.Write(p[early:])
	return early + n, err
}

// writeEarly sends as much of p as may go early.
func (c *earlySource) writeEarly(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p = p[:min(len(p), earlyAllowance-len(c.sent))]
	if c.sender == nil || len(p) == 0 {
		return 0, nil
	}
	flight, err := appendRecord(c.first, c.sender.Seal, p)
	if err != nil {
		return 0, err
	}
	c.first, c.sent = nil, append(c.sent, p...)
	_, err = c.wire.Conn.Write(flight)
	return len(p), err
}

func (w *sourceWire) Write(p []byte) (int, error) {
	if open := w.open; open != nil {
		w.open = nil
		return len(p), open(p)
	}
	return w.corkedConn.Write(p)
}

func (w *sourceWire) Read(p []byte) (int, error) {
	if !w.byRecords {
		return w.Conn.Read(p)
	}
	if w.left == 0 && len(w.header) == 0 {
		header := make([]byte, 5)
		if _, err := io.ReadFull(w.Conn, header); err != nil {
			return 0, err
		}
		w.header, w.left = header, int(binary.BigEndian.Uint16(header[3:]))
	}
	if len(w.header) > 0 {
		n := copy(p, w.header)
		w.header = w.header[n:]
		return n, nil
	}
	n, err := w.Conn.Read(p[:min(len(p), w.left)])
	w.left -= n
	return n, err
}
