package encryption

import (
	"crypto/sha256"
	"crypto/tls"
	"net"
	"slices"
)

const bindingLabel = "EXPORTER-lanternpost-hello"

// Binding returns what both ends of a connection know, and nobody can bring to another. It is
// nil if the handshake has failed.
func Binding(secure net.Conn) []byte {
	switch secure := secure.(type) {
	case interface{ earlyBinding() []byte }:
		return secure.earlyBinding()
	case interface{ ConnectionState() tls.ConnectionState }:
		if state := secure.ConnectionState(); state.HandshakeComplete {
			exported, _ := state.ExportKeyingMaterial(bindingLabel, nil, sha256.Size)
			return exported
		}
	}
	return nil
}

// openingDigest is the binding of a connection that began with early data, taken or declined. It
// covers the source's fresh keys for HPKE and for TLS, so it is needed before the handshake ends.
type openingDigest [sha256.Size]byte

func digestOpening(head *opening, clientHello []byte) openingDigest {
	return sha256.Sum256(slices.Concat(head.Encap[:], clientHello))
}

func (d *openingDigest) earlyBinding() []byte { return d[:] }
