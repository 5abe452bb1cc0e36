package message

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha256"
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

	prekeyVersion = 1
	prekeyPurpose = "lanternpost prekey 1"
	// filterBytes lets a prekey take 1.6 million connections before one in a hundred is declined.
	filterBytes = 2 << 20
)

var (
	kem = hpke.MLKEM768X25519()

	errNoPrekey = errors.New("not an inbox's prekey")
)

// Prekey is a short-lived HPKE key that an inbox has signed. A source that has one need
// not wait for the TLS handshake.
type Prekey struct {
	Version   uint8
	Inbox     keys.ID
	Expires   int64 // Unix seconds
	Public    [mlkem.EncapsulationKeySize768 + 32]byte
	Signature [ed25519.SignatureSize]byte
}

type prekeyID [4]byte

func (p *Prekey) id() prekeyID {
	digest := sha256.Sum256(p.Public[:])
	return prekeyID(digest[:])
}

func (p *Prekey) signed() []byte {
	encoded := Encode(nil, p)
	return encoded[:len(encoded)-len(p.Signature)]
}

func (p *Prekey) valid(now time.Time) bool {
	return p.Version == prekeyVersion && p.Expires > now.Unix() && p.Expires <= now.Add(PrekeyLifetime+prekeySkew).Unix() &&
		p.Inbox.Verify(prekeyPurpose, p.signed(), p.Signature[:])
}

// FindPrekey returns an inbox's newest valid prekey among those of a consensus, or nil.
func FindPrekey(listed [][]byte, inbox keys.ID, now time.Time) (newest *Prekey) {
	for _, encoded := range listed {
		if len(encoded) <= len(inbox) || keys.ID(encoded[1:]) != inbox {
			continue
		}
		prekey, _, err := Decode[Prekey](encoded)
		if err == nil && (newest == nil || prekey.Expires > newest.Expires) && prekey.valid(now) {
			newest = &prekey
		}
	}
	return newest
}

// FetchPrekey asks the inbox at the far end of raw for its prekey, and returns it encoded.
func FetchPrekey(raw net.Conn, now time.Time) ([]byte, error) {
	if _, err := raw.Write([]byte{opensPrekeyRequest}); err != nil {
		return nil, err
	}
	encoded := Encode(nil, Prekey{})
	if _, err := io.ReadFull(raw, encoded); err != nil {
		return nil, err
	}
	if prekey, _, _ := Decode[Prekey](encoded); !prekey.valid(now) {
		return nil, errNoPrekey
	}
	return encoded, nil
}

// prekeyRing holds an inbox's prekeys, in memory only. So a key cannot outlive the
// record of the connections that have used it, and none of those can be replayed.
type prekeyRing struct {
	identity *keys.Identity
	now      func() time.Time

	mu   sync.Mutex
	held []*heldPrekey // oldest first
}

type heldPrekey struct {
	id      prekeyID
	encoded []byte
	private hpke.PrivateKey
	made    time.Time
	used    bloom.Filter // under the ring's lock; made on demand
	eraser  *time.Timer
}

// offer returns the prekey to publish.
func (r *prekeyRing) offer() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.held) > 0 && time.Since(r.held[len(r.held)-1].made) < prekeyOffered {
		return r.held[len(r.held)-1].encoded, nil
	}
	private, err := kem.GenerateKey()
	if err != nil {
		return nil, err
	}
	prekey := &Prekey{Version: prekeyVersion, Inbox: r.identity.ID(), Expires: r.now().Add(PrekeyLifetime).Unix()}
	copy(prekey.Public[:], private.PublicKey().Bytes())
	copy(prekey.Signature[:], r.identity.Sign(prekeyPurpose, prekey.signed()))
	held := &heldPrekey{id: prekey.id(), encoded: Encode(nil, prekey), private: private, made: time.Now()}
	held.eraser = time.AfterFunc(PrekeyLifetime, func() { r.erase(func(other *heldPrekey) bool { return other == held }) })
	r.held = append(r.held, held)
	return held.encoded, nil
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
