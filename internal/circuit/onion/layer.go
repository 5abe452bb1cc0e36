// Package onion is the cryptography and the formats of circuits: the messages
// that build them, and the two layers that their cells wear inside the links.
//
// Only the client seals with the outer key, which all its middles share. A relay seals only with keys that
// depend on an ephemeral key of its own, so no replayed handshake makes it repeat a key and nonce.
// The entry and the exit never see the same bytes or counter.
package onion

import (
	"encoding/binary"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/warm"
	"lanternpost/internal/transport/cell"
)

const (
	counterSize = cell.CounterSize
	// LayerSize is what one layer adds to a cell.
	LayerSize = cell.LayerSize
	// earlyBit, in a counter, marks the key that is used before the exit has answered.
	earlyBit = 1 << 31
	// An Opener that has had this many cells within about busySpan may be a fast transfer's, whose
	// cells pass each other by a whole window. So its node's rate bounds how many take the memory for that.
	busyCells, busySpan = 256, 4 * time.Second
	// It keeps the memory down to this many, since a fast line that has collapsed delivers its old cells slowly.
	drainingCells = 16
)

var (
	be = binary.BigEndian
	// kinds lends each layer its cell's kind, as associated data, without allocating.
	kinds = [...]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
)

func kindOf(c *cell.Cell) []byte { return kinds[c.Kind : c.Kind+1] }

// Sealer adds one layer. It is the only user of its key and counter.
type Sealer struct {
	key           crypt.Key
	counter, last uint32
	marks         bool
}

// NewSealer starts at a random count, so that no two layers show the same one.
func NewSealer(secret crypt.Secret) Sealer {
	random := crypt.NewSecret()
	return Sealer{key: crypt.NewKey(secret), counter: be.Uint32(random[:]) >> 3, last: earlyBit - 1}
}

func (r *Request) earlySealer() Sealer {
	s := r.sealer(r.EarlyKey())
	s.counter, s.last = s.counter|earlyBit, s.last|earlyBit
	return s
}

// Seal adds the layer. It returns false once the counters are used up, after
// some two terabytes or 270 GB with marks, and the circuit must then end.
func (s *Sealer) Seal(c *cell.Cell) bool {
	if s.counter == s.last {
		return false
	}
	counter := s.next(c)
	c.Resize(len(s.key.Seal(uint64(counter), c.Body(), kindOf(c))))
	be.PutUint32(c.Prepend(counterSize), counter)
	return true
}

// SealForLink is Seal for a cell that only links will see from now on. They encipher Data as they send it.
func (s *Sealer) SealForLink(c *cell.Cell) bool {
	if c.Kind != cell.Data || s.counter == s.last {
		return s.Seal(c)
	}
	c.SealLater(s.key.Cipher(), s.next(c))
	return true
}

// Shrink frees memory until the next use.
func (s *Sealer) Shrink() { s.key.Shrink() }

// Warm brings the key into the cache.
func (s *Sealer) Warm(r *warm.Reader) { s.key.Warm(r) }

// Opener removes one layer.
type Opener struct {
	key    crypt.Key
	replay crypt.Replay
	marks  bool

	opened, lowest, highest uint32
	swept                   uint32 // opened, at sweptAt
	sweptAt                 clock.Time
}

// NewOpener returns the Opener for a Sealer's secret.
func NewOpener(secret crypt.Secret) Opener { return Opener{key: crypt.NewKey(secret)} }

// Open removes the layer. It reports whether the cell is authentic, and whether
// this is its first arrival.
func (o *Opener) Open(c *cell.Cell) (authentic, first bool) { return o.OpenFrom(nil, c) }

// Ahead is a link.Endpoint, which may decipher a layer before it delivers the cell.
type Ahead interface {
	OpenAhead(circuit uint32, key *crypt.Key)
}

// OpenFrom is Open for a cell that is being delivered. It lets the endpoint decipher the circuit's next ones.
func (o *Opener) OpenFrom(endpoint Ahead, c *cell.Cell) (authentic, first bool) {
	if c.Len() < LayerSize {
		return false, false
	}
	counter := uint64(be.Uint32(c.Strip(counterSize)))
	var ok bool
	if opened := c.TakeOpened(); !opened.IsZero() {
		ok = opened == o.key.Cipher()
	} else if _, ok = o.key.Open(counter, c.Body(), kindOf(c)); ok && endpoint != nil {
		endpoint.OpenAhead(c.Circuit, &o.key)
	}
	c.Resize(c.Len() - crypt.TagSize)
	if o.marks {
		counter &^= markBits
	}
	if !ok || !o.replay.Accept(counter) {
		return ok, false
	}
	if o.opened == 0 {
		o.lowest = uint32(counter)
	}
	o.opened, o.lowest, o.highest = o.opened+1, min(o.lowest, uint32(counter)), max(o.highest, uint32(counter))
	if o.opened-o.swept >= busyCells {
		o.replay.Widen()
	}
	return true, true
}

// Warm brings the key into the cache.
func (o *Opener) Warm(r *warm.Reader) { o.key.Warm(r) }

// Counts returns how many cells have been opened, and how many their counters show to have been sealed.
func (o *Opener) Counts() (opened, sealed int) {
	return int(o.opened), int(min(o.opened, 1) + o.highest - o.lowest)
}

// Sweep frees the memory that only a busy Opener needs, unless it has been busy of late.
func (o *Opener) Sweep(now clock.Time) {
	if now-o.sweptAt < busySpan {
		return
	}
	if o.opened-o.swept < drainingCells {
		o.replay.Narrow()
	}
	o.swept, o.sweptAt = o.opened, now
}

// Shrink frees memory until the next use.
func (o *Opener) Shrink() {
	o.replay.Narrow()
	o.swept = o.opened
	o.key.Shrink()
}

// IsEarly reports whether c's outermost layer is sealed with an early key.
func IsEarly(c *cell.Cell) bool { return c.Len() >= LayerSize && be.Uint32(c.Body())&earlyBit != 0 }
