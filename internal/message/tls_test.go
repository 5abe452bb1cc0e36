package message

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestBothEndsInsistOnTheHybridKeyExchange(t *testing.T) {
	identity := keys.Generate()
	for curve, allowed := range map[tls.CurveID]bool{tls.X25519MLKEM768: true, tls.X25519: false, tls.CurveP256: false} {
		serve := func(config *tls.Config) net.Conn {
			near, far := net.Pipe()
			t.Cleanup(func() { _ = near.Close() })
			go func() { _, _ = tls.Server(far, config).Read(make([]byte, 1)) }()
			return near
		}
		inbox := testkit.Must(ServerTLS(identity))
		source := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}}
		if err := tls.Client(serve(inbox), source).Handshake(); (err == nil) != allowed {
			t.Errorf("an inbox, with a source that has only %v: %v", curve, err)
		}
		other := &tls.Config{Certificates: inbox.Certificates, CurvePreferences: []tls.CurveID{curve}}
		if _, err := Handshake(t.Context(), serve(other), identity.ID()); (err == nil) != allowed {
			t.Errorf("a source, with an inbox that has only %v: %v", curve, err)
		}
	}
}

func TestOnlyAnUnbrokenSuccessionLeadsToAKey(t *testing.T) {
	first, second, third, thief := keys.Generate(), keys.Generate(), keys.Generate(), keys.Generate()
	link := func(by, next *keys.Identity) *x509.Certificate {
		return testkit.Must(x509.ParseCertificate(testkit.Must(Endorse(by, next.ID()))))
	}
	for i, test := range []struct {
		chain []*x509.Certificate
		want  bool
	}{
		{[]*x509.Certificate{link(second, third), link(first, second)}, true},
		{[]*x509.Certificate{link(second, third)}, false},
		{[]*x509.Certificate{link(thief, thief), link(first, second)}, false},
		{[]*x509.Certificate{link(thief, thief), link(first, first)}, false},
		{[]*x509.Certificate{link(thief, thief), link(thief, first), link(first, first)}, false},
	} {
		if _, succeeds := handovers(test.chain, first.ID()); succeeds != test.want {
			t.Errorf("chain %d", i)
		}
	}
}
