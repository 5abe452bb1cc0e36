package message

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"slices"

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

// CheckTLS returns an error if this process may not use the only key exchange that streams have, so that every handshake would fail.
func CheckTLS() error { return errKeyExchange }

// crypto/tls drops what GODEBUG forbids, and says so only once it is asked for a hello.
var errKeyExchange = func() error {
	near, far := net.Pipe()
	far.Close()
	config := baseTLS()
	config.ServerName = "inbox"
	if err := tls.Client(near, config).Handshake(); !errors.Is(err, io.ErrClosedPipe) {
		return fmt.Errorf("messages need the key exchange X25519MLKEM768; take tlsmlkem=0 and fips140=only out of GODEBUG, and out of the program's go.mod: %w", err)
	}
	return nil
}()

// Endorse returns a certificate by which an inbox hands over to its next key.
func Endorse(by *keys.Identity, next keys.ID) ([]byte, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	return x509.CreateCertificate(rand.Reader, template, template, ed25519.PublicKey(next[:]), by.Ed25519())
}

// ServerTLS returns an inbox's TLS settings. The certificates only carry keys. succession
// is what Endorse returned for this key and for those before it, newest first.
func ServerTLS(identity *keys.Identity, succession ...[]byte) (*tls.Config, error) {
	if err := CheckTLS(); err != nil {
		return nil, err
	}
	if len(succession) == 0 {
		certificate, err := Endorse(identity, identity.ID())
		if err != nil {
			return nil, err
		}
		succession = [][]byte{certificate}
	}
	config := baseTLS()
	config.Certificates = []tls.Certificate{{Certificate: succession, PrivateKey: identity.Ed25519()}}
	return config, nil
}

// KeyOf returns the key that a certificate carries, or zero if it is of another kind.
func KeyOf(certificate *x509.Certificate) (id keys.ID) {
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	copy(id[:], key)
	return id
}

// handovers reports whether a chain's first key is the given one or has been handed over to from it, and in how many steps.
func handovers(chain []*x509.Certificate, known keys.ID) (steps uint32, _ bool) {
	if KeyOf(chain[0]) == known {
		return 0, known != keys.ID{}
	}
	signed := func(certificate *x509.Certificate, by keys.ID) bool {
		return KeyOf(certificate) != keys.ID{} && ed25519.Verify(by[:], certificate.RawTBSCertificate, certificate.Signature)
	}
	for i, certificate := range chain {
		if steps++; signed(certificate, known) {
			return steps, true
		} else if i+1 == len(chain) || !signed(certificate, KeyOf(chain[i+1])) {
			break
		}
	}
	return 0, false
}

// Succeeds reports whether a succession, as for ServerTLS, leads from a known key to another.
func Succeeds(succession [][]byte, known, next keys.ID) bool {
	chain, err := x509.ParseCertificates(slices.Concat(succession...))
	if err != nil || len(chain) == 0 || KeyOf(chain[0]) != next {
		return false
	}
	_, succeeds := handovers(chain, known)
	return succeeds
}

// sourceTLS accepts only inbox's key or its successor. It corks the connection before the
// source's Finished, so that this goes out with the next write, in the same cells.
func sourceTLS(inbox keys.ID, wire *corkedConn) *tls.Config {
	config := baseTLS()
	config.InsecureSkipVerify = true // the pinned key below stands in for a certificate chain
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if _, succeeds := handovers(state.PeerCertificates, inbox); !succeeds {
			return ErrWrongInbox
		}
		wire.cork()
		return nil
	}
	return config
}

// Handshake secures raw, and checks that the far end holds inbox's key or its successor.
func Handshake(ctx context.Context, raw net.Conn, inbox keys.ID) (*tls.Conn, error) {
	wire := &corkedConn{Conn: raw}
	conn := tls.Client(wire, sourceTLS(inbox, wire))
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	wire.prefixNextWrite(wire.uncork())
	return conn, nil
}
