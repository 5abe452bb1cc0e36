package mesh

import (
	"context"
	"crypto/tls"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

const rereadEvery = time.Second

// credentials are what a connection is opened with.
type credentials struct {
	tls *tls.Config
	key keys.ID
}

func (m *Mesh) useKey(own *keys.Identity) error {
	config, err := tlsConfig(own)
	if err == nil {
		m.credentials.Store(&credentials{config, own.ID()})
	}
	return err
}

func tlsConfig(own *keys.Identity) (*tls.Config, error) {
	config, err := message.ServerTLS(own)
	if err != nil {
		return nil, err
	}
	// The shared key stands in for a certificate chain.
	config.NextProtos, config.ClientAuth, config.InsecureSkipVerify = []string{protocol, formerProtocol}, tls.RequireAnyClientCert, true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if message.KeyOf(state.PeerCertificates[0]) != own.ID() {
			return ErrWrongKey
		} else if state.NegotiatedProtocol != protocol {
			return ErrEarlier
		}
		return nil
	}
	return config, nil
}

// followSharedKey keeps the last key while the present one cannot be read, as when it is being copied.
func (m *Mesh) followSharedKey(ctx context.Context) (err error) {
	for err == nil && pause.For(ctx, rereadEvery) {
		if key, unread := m.SharedKey(); unread == nil && key.ID() != m.credentials.Load().key {
			err = m.useKey(key)
		}
	}
	return err
}
