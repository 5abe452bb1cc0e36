package mesh

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

const rereadEvery = time.Second

// credentials are what a connection is opened with.
type credentials struct {
	tls    *tls.Config
	listed []keys.ID // by machine
}

func (m *Mesh) useKeys(own *keys.Identity, listed []keys.ID) error {
	config, err := message.ServerTLS(own)
	if err != nil {
		return err
	}
	// The listed keys stand in for a certificate chain.
	config.NextProtos, config.ClientAuth, config.InsecureSkipVerify = []string{protocol, formerProtocol}, tls.RequireAnyClientCert, true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.Contains(listed, keyOf(state)) {
			return ErrWrongKey
		} else if state.NegotiatedProtocol != protocol {
			return ErrEarlier
		}
		return nil
	}
	m.credentials.Store(&credentials{config, listed})
	return nil
}

func keyOf(state tls.ConnectionState) keys.ID { return message.KeyOf(state.PeerCertificates[0]) }

// followSharedKey keeps the last key while the present one cannot be read, as when it is being copied.
func (m *Mesh) followSharedKey(ctx context.Context) (err error) {
	for err == nil && pause.For(ctx, rereadEvery) {
		if key, unread := m.SharedKey(); unread == nil && key.ID() != m.credentials.Load().listed[m.Self] {
			err = m.useKeys(key, slices.Repeat([]keys.ID{key.ID()}, len(m.Machines)))
		}
	}
	return err
}
