package encryption

import (
	"crypto/hpke"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/bloom"
	"lanternpost/internal/base/keys"
)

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
	made    time.Time
	used    bloom.Filter // under the ring's lock; made on demand
	eraser  *time.Timer
}

// offer returns the prekey to publish.
func (r *prekeyRing) offer(place string) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.held) > 0 && time.Since(r.held[len(r.held)-1].made) < prekeyOffered {
		return r.held[len(r.held)-1].encoded, nil
	}
	private, err := kem.GenerateKey()
	if err != nil {
		return nil, err
	}
	encoded := signPrekey(r.identity, r.now().Add(PrekeyLifetime), private.PublicKey().Bytes(), place, r.succession...)
	held := &heldPrekey{id: parsePrekey(encoded).id(), encoded: encoded, private: private, made: time.Now()}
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
