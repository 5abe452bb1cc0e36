//go:build unix

package postgres

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/testkit"
)

// certificateFile holds a certificate for a.test and b.test that signs itself, and its key.
func certificateFile(t *testing.T) string {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	fields := &x509.Certificate{DNSNames: []string{"a.test", "b.test"}, NotAfter: time.Now().Add(24 * time.Hour)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(rand.Reader, fields, fields, key.Public(), key))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))})...)
	path := filepath.Join(t.TempDir(), "both.pem")
	testkit.Must(0, os.WriteFile(path, text, 0o600))
	return path
}

func TestEveryConnectionShowsTheClientsCertificate(t *testing.T) {
	t.Parallel()
	file := certificateFile(t)
	demanding := &tls.Config{Certificates: []tls.Certificate{testkit.Must(tls.LoadX509KeyPair(file, file))}, ClientAuth: tls.RequestClientCert, SessionTicketsDisabled: true}
	for _, mode := range []string{"", "sslmode=verify-full"} {
		pool, _, err := parseURL(fmt.Sprintf("host=a.test,b.test sslrootcert='%s' sslcert='%[1]s' sslkey='%[1]s' %s", file, mode))
		testkit.Must(0, err)
		for _, h := range hostsOf(&pool.ConnConfig.Config) {
			pinned := pool.ConnConfig.Copy()
			answer{way: h[0]}.pin(pinned)
			for role, config := range map[string]*pgx.ConnConfig{"primary": pinned, "standby": h.alone(pool.ConnConfig)} {
				near, far := net.Pipe()
				config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }
				config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return near, nil }
				go func() { _, _ = pgx.ConnectConfig(t.Context(), config) }()
				testkit.Must(io.CopyN(io.Discard, far, 8)) // its request for TLS
				testkit.Must(io.WriteString(far, "S"))
				server := tls.Server(far, demanding)
				if err := server.Handshake(); err != nil || len(server.ConnectionState().PeerCertificates) == 0 {
					t.Errorf("with %q, %s as a %s got no certificate: %v", mode, h[0].Host, role, err)
				}
				far.Close()
			}
		}
	}
}

func TestTheRolesOwnDefaultsStopNoCommit(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"default_transaction_isolation = serializable", "standard_conforming_strings = off"} {
		p := startPair(t)
		p.primary.SQL("set synchronous_commit = remote_apply; alter role all set " + setting)
		awaitCommit(t, openURL(t, p.both))
	}
}
