package message

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/bloom"
	"lanternpost/internal/base/keys"
)

const (
	// An inbox offers a prekey for prekeyOffered, and erases it at PrekeyLifetime. The
	// difference lets it reach a consensus, and outlast that consensus's epoch.
	prekeyOffered  = time.Hour
	PrekeyLifetime = 3 * time.Hour
	// prekeySkew is how far an inbox's clock may be ahead, for sources still to use its prekeys.
	prekeySkew = time.Hour

	prekeyVersion  = 3
	prekeyPurpose  = "lanternpost prekey 3"
	lastingPurpose = "lanternpost lasting prekey 1"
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

	succession []byte // see tagSuccession
	encoded    []byte
	roomy      bool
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

// Process is what a prekey says of the process that holds it.
type Process struct {
	// Place is the HOST:PORT by which exits reach it, if it has one of its own.
	Place string
	// Roomy says that distant exits may each keep an idle connection to it.
	Roomy bool
}

// SaysRoomy reports whether something is a prekey of a roomy process.
func SaysRoomy(encoded []byte) bool {
	p := parsePrekey(encoded)
	return p != nil && p.roomy
}

type prekeyID [4]byte

func (p *Prekey) id() prekeyID {
	digest := sha256.Sum256(p.Public)
	return prekeyID(digest[:])
}

// signPrekey gives a process that has a place as much of the succession as fits, so that sources which know an earlier key find it too.
func signPrekey(identity *keys.Identity, expires time.Time, public []byte, by Process, succession ...[]byte) []byte {
	inbox := identity.ID()
	signed := binary.BigEndian.AppendUint64(append([]byte{prekeyVersion}, inbox[:]...), uint64(expires.Unix()))
	signed = slices.Concat(signed, public, Additions(nil).With(TagPlaces, []byte(by.Place)))
	if by.Roomy {
		signed = append(signed, Additions(nil).With(tagRoomy, []byte{1})...)
	}
	for count := len(succession); count > 0 && by.Place != ""; count-- {
		if addition := Additions(nil).With(tagSuccession, slices.Concat(succession[:count]...)); len(signed)+len(addition)+ed25519.SignatureSize <= maxPrekeySize {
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
	additions := Additions(encoded[prekeyFixedSize : len(encoded)-ed25519.SignatureSize])
	p.roomy = len(additions.Get(tagRoomy)) > 0
	if places := hostPorts(additions.Get(TagPlaces)); len(places) > 0 {
		p.Place, p.succession = places[0], additions.Get(tagSuccession)
	}
	return p
}

func (p *Prekey) valid(now time.Time) bool {
	if p.Expires <= now.Unix() || p.Expires > now.Add(PrekeyLifetime+prekeySkew).Unix() {
		return false
	}
	end := len(p.encoded) - ed25519.SignatureSize
	p.checked = p.checked || p.Inbox.Verify(prekeyPurpose, p.encoded[:end], p.encoded[end:])
	return p.checked
}

// prekeysOf returns those of a consensus that claim to be an inbox's, newest first.
func prekeysOf(listed [][]byte, inbox keys.ID) (prekeys []*Prekey) {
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

// successorsPrekeys returns those that claim to be of a key to which inbox has provably handed over.
func successorsPrekeys(listed [][]byte, inbox keys.ID) (prekeys []*Prekey) {
	for _, encoded := range listed {
		p := parsePrekey(encoded)
		if p == nil {
			continue
		}
		if chain, _ := x509.ParseCertificates(p.succession); len(chain) > 0 && KeyOf(chain[0]) == p.Inbox {
			if steps, _ := handovers(chain, inbox); steps > 0 {
				prekeys = append(prekeys, p)
			}
		}
	}
	return prekeys
}

// newestFor returns the valid prekey of the process at a place, or else one that names no place, or nil.
func newestFor(prekeys []*Prekey, hostPort string, now time.Time) *Prekey {
	for _, place := range []string{hostPort, ""} {
		if i := slices.IndexFunc(prekeys, func(p *Prekey) bool { return p.Place == place && p.valid(now) }); i >= 0 {
			return prekeys[i]
		}
	}
	return nil
}

// PrekeyFor returns the prekey among those of a consensus that a source would use for an inbox at hostPort, or nil.
func PrekeyFor(listed [][]byte, inbox keys.ID, hostPort string, now time.Time) *Prekey {
	return newestFor(prekeysOf(listed, inbox), hostPort, now)
}

// FetchPrekey asks the inbox at the far end of raw for its prekey, and returns it encoded.
func FetchPrekey(raw net.Conn, now time.Time) ([]byte, error) {
	return fetchPrekey(raw, []byte{opensPrekeyRequest}, now)
}

// FetchLastingPrekey is FetchPrekey for one whose ML-KEM half is the same in all of the inbox's processes, and for as long as
// the inbox's key is. Only the X25519 half is erased, so a quantum computer and that key together would open its early data.
func FetchLastingPrekey(raw net.Conn, now time.Time) ([]byte, error) {
	return fetchPrekey(raw, lastingRequest[:], now)
}

func fetchPrekey(raw net.Conn, request []byte, now time.Time) ([]byte, error) {
	if _, err := raw.Write(request); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(raw, maxPrekeySize)) // the inbox closes the connection
	if prekey := parsePrekey(encoded); prekey == nil || !prekey.valid(now) {
		return nil, cmp.Or(err, errNoPrekey)
	}
	return encoded, nil
}

// prekeyRing holds an inbox's prekeys, in memory only. So a key cannot outlive the
// record of the connections that have used it, and none of those can be replayed.
type prekeyRing struct {
	identity   *keys.Identity
	succession [][]byte
	now        func() time.Time

	mu   sync.Mutex
	held []*heldPrekey // oldest first
}

type heldPrekey struct {
	id      prekeyID
	encoded []byte
	private hpke.PrivateKey
	lasting bool
	made    time.Time
	used    bloom.Filter // under the ring's lock; made on demand
	eraser  *time.Timer
}

// offer returns the prekey to publish.
func (r *prekeyRing) offer(by Process, lasting bool) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, held := range r.held {
		if held.lasting == lasting && time.Since(held.made) < prekeyOffered {
			return held.encoded, nil
		}
	}
	generate := kem.GenerateKey
	if lasting {
		generate = r.generateLasting
	}
	private, err := generate()
	if err != nil {
		return nil, err
	}
	encoded := signPrekey(r.identity, r.now().Add(PrekeyLifetime), private.PublicKey().Bytes(), by, r.succession...)
	held := &heldPrekey{id: parsePrekey(encoded).id(), encoded: encoded, private: private, lasting: lasting, made: time.Now()}
	held.eraser = time.AfterFunc(PrekeyLifetime, func() { r.erase(func(other *heldPrekey) bool { return other == held }) })
	r.held = append(r.held, held)
	return held.encoded, nil
}

// generateLasting joins a new X25519 key to the ML-KEM key that follows from the inbox's.
func (r *prekeyRing) generateLasting() (hpke.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, r.identity.Ed25519().Seed(), nil, lastingPurpose, mlkem.SeedSize)
	if err != nil {
		return nil, err
	}
	lasting, err := mlkem.NewDecapsulationKey768(seed)
	if err != nil {
		return nil, err
	}
	fresh, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return hpke.NewHybridPrivateKey(lasting, fresh)
}

func (r *prekeyRing) erase(which func(*heldPrekey) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, held := range r.held {
		if which(held) {
			held.eraser.Stop()
		}
	}
	r.held = slices.DeleteFunc(r.held, which)
}

func (r *prekeyRing) find(id prekeyID) *heldPrekey {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.held, func(held *heldPrekey) bool { return held.id == id }); i >= 0 {
		return r.held[i]
	}
	return nil
}

// firstUse reports whether a connection is provably the first with its name.
func (r *prekeyRing) firstUse(held *heldPrekey, name [20]byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held.used == nil {
		held.used = make(bloom.Filter, filterBytes)
	}
	return held.used.Add(name)
}
