package message

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"

	"lanternpost/internal/base/keys"
)

func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		SessionTicketsDisabled:      true, // a ticket would link a stream's circuits
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLS returns an inbox's TLS settings. The certificate only carries the key.
func ServerTLS(identity *keys.Identity) (*tls.Config, error) {
	key := identity.Ed25519()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	config := baseTLS()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}
	return config, nil
}

// Handshake secures raw, and checks that the far end holds inbox's key. The
// client's Finished goes out with the first write, in the same cells.
func Handshake(ctx context.Context, raw net.Conn, inbox keys.ID) (*tls.Conn, error) {
	corked := &corkedConn{Conn: raw}
	config := baseTLS()
	config.InsecureSkipVerify = true // the pinned key below stands in for a certificate chain
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !ed25519.PublicKey(inbox[:]).Equal(state.PeerCertificates[0].PublicKey) {
			return ErrWrongInbox
		}
		corked.holding = true
		return nil
	}
	conn := tls.Client(corked, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	corked.holding = false
	return conn, nil
}

// corkedConn keeps what is written while holding, and sends it with the next write.
type corkedConn struct {
	net.Conn
	holding bool
	held    []byte
}

func (c *corkedConn) Write(p []byte) (int, error) {
	if !c.holding && c.held == nil {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	if c.holding {
		return len(p), nil
	}
	joined := c.held
	c.held = nil
	if _, err := c.Conn.Write(joined); err != nil {
		return 0, err
	}
	return len(p), nil
}
