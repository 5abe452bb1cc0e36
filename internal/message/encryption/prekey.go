package encryption

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

const (
	// An inbox offers a prekey for prekeyOffered, and erases it at PrekeyLifetime. The
	// difference lets it reach a consensus, and outlast that consensus's epoch.
	prekeyOffered  = time.Hour
	PrekeyLifetime = 3 * time.Hour
	// prekeySkew is how far an inbox's clock may be ahead, for sources still to use its prekeys.
	prekeySkew = time.Hour

	prekeyVersion = 3
	prekeyPurpose = "lanternpost prekey 3"
	// filterBytes lets a prekey take 1.6 million connections before one in a hundred is declined.
	filterBytes = 2 << 20
)

var (
	kem = hpke.MLKEM768X25519()

	errNoPrekey = errors.New("not an inbox's prekey")
)

// Prekey is a short-lived HPKE key that one process of an inbox has signed. A source that has
// one need not wait for the TLS handshake, and learns from it where that process is.
type Prekey struct {
	Inbox   keys.ID
	Expires int64 // Unix seconds
	Public  []byte
	Place   string // the process's HOST:PORT, or "" if it has only the inbox's address

	succession []byte // see TagSuccession
	encoded    []byte
	checked    bool // the signature is good
}

// A prekey is its version, Inbox, Expires, Public, additions and the signature.
const (
	prekeyPublicSize = mlkem.EncapsulationKeySize768 + 32
	prekeyExpiresAt  = 1 + len(keys.ID{})
	prekeyPublicAt   = prekeyExpiresAt + 8
	prekeyFixedSize  = prekeyPublicAt + prekeyPublicSize
	maxPrekeySize    = 2048
)

type prekeyID [4]byte

func (p *Prekey) id() prekeyID {
	digest := sha256.Sum256(p.Public)
	return prekeyID(digest[:])
}

// signPrekey gives a process that has a place as much of the succession as fits, so that sources which know an earlier key find it too.
func signPrekey(identity *keys.Identity, expires time.Time, public []byte, place string, succession ...[]byte) []byte {
	inbox := identity.ID()
	signed := binary.BigEndian.AppendUint64(append([]byte{prekeyVersion}, inbox[:]...), uint64(expires.Unix()))
	signed = slices.Concat(signed, public, message.Additions(nil).With(message.TagPlaces, []byte(place)))
	for count := len(succession); count > 0 && place != ""; count-- {
		if addition := message.Additions(nil).With(message.TagSuccession, slices.Concat(succession[:count]...)); len(signed)+len(addition)+ed25519.SignatureSize <= maxPrekeySize {
			signed = append(signed, addition...)
			break
		}
	}
	return append(signed, identity.Sign(prekeyPurpose, signed)...)
}

// parsePrekey returns nil for anything else. It does not check the signature.
func parsePrekey(encoded []byte) *Prekey {
	if len(encoded) < prekeyFixedSize+ed25519.SignatureSize || encoded[0] != prekeyVersion {
		return nil
	}
	p := &Prekey{
		Inbox: keys.ID(encoded[1:]), Expires: int64(binary.BigEndian.Uint64(encoded[prekeyExpiresAt:])),
		Public: encoded[prekeyPublicAt:prekeyFixedSize], encoded: encoded,
	}
	additions := message.Additions(encoded[prekeyFixedSize : len(encoded)-ed25519.SignatureSize])
	if places := additions.HostPorts(message.TagPlaces); len(places) > 0 {
		p.Place, p.succession = places[0], additions.Get(message.TagSuccession)
	}
	return p
}

// Valid reports whether the prekey is signed by its inbox, and is neither expired nor postdated.
func (p *Prekey) Valid(now time.Time) bool {
	if p.Expires <= now.Unix() || p.Expires > now.Add(PrekeyLifetime+prekeySkew).Unix() {
		return false
	}
	end := len(p.encoded) - ed25519.SignatureSize
	p.checked = p.checked || p.Inbox.Verify(prekeyPurpose, p.encoded[:end], p.encoded[end:])
	return p.checked
}

// PrekeysOf returns those of a consensus that claim to be an inbox's, newest first.
func PrekeysOf(listed [][]byte, inbox keys.ID) (prekeys []*Prekey) {
	for _, encoded := range listed {
		if len(encoded) > len(inbox) && keys.ID(encoded[1:]) == inbox {
			if prekey := parsePrekey(encoded); prekey != nil {
				prekeys = append(prekeys, prekey)
			}
		}
	}
	slices.SortStableFunc(prekeys, func(a, b *Prekey) int { return cmp.Compare(b.Expires, a.Expires) })
	return prekeys
}

// SuccessorsPrekeys returns those that claim to be of a key to which inbox has provably handed over.
func SuccessorsPrekeys(listed [][]byte, inbox keys.ID) (prekeys []*Prekey) {
	for _, encoded := range listed {
		p := parsePrekey(encoded)
		if p == nil {
			continue
		}
		if chain, _ := x509.ParseCertificates(p.succession); len(chain) > 0 && KeyOf(chain[0]) == p.Inbox {
			if steps, _ := Handovers(chain, inbox); steps > 0 {
				prekeys = append(prekeys, p)
			}
		}
	}
	return prekeys
}

// NewestFor returns the valid prekey of the process at a place, or else one that names no place, or nil.
func NewestFor(prekeys []*Prekey, hostPort string, now time.Time) *Prekey {
	for _, place := range []string{hostPort, ""} {
		if i := slices.IndexFunc(prekeys, func(p *Prekey) bool { return p.Place == place && p.Valid(now) }); i >= 0 {
			return prekeys[i]
		}
	}
	return nil
}

// PrekeyFor returns the prekey among those of a consensus that a source would use for an inbox at hostPort, or nil.
func PrekeyFor(listed [][]byte, inbox keys.ID, hostPort string, now time.Time) *Prekey {
	return NewestFor(PrekeysOf(listed, inbox), hostPort, now)
}

// FetchPrekey asks the inbox at the far end of raw for its prekey, and returns it encoded.
func FetchPrekey(raw net.Conn, now time.Time) ([]byte, error) {
	if _, err := raw.Write([]byte{opensPrekeyRequest}); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(raw, maxPrekeySize)) // the inbox closes the connection
	if prekey := parsePrekey(encoded); prekey == nil || !prekey.Valid(now) {
		return nil, cmp.Or(err, errNoPrekey)
	}
	return encoded, nil
}
