package path

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Seed is a draw made in advance, for any consensus. It ranks the relays by weighted
// rendezvous hashing: the first has exactly the odds that its weight gives it, and
// its standbys are those that follow. Asking again gives the same answer, and a new
// consensus changes the answer only as far as it changes the weights.
type Seed struct{ secret crypt.Secret }

// NewSeed returns the draw that a secret determines.
func NewSeed(secret crypt.Secret) Seed { return Seed{secret} }

// Next returns an independent draw, which does not give away this one.
func (s Seed) Next() Seed { return Seed{s.secret.Derive("next draw")} }

// MarshalText implements encoding.TextMarshaler.
func (s Seed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s.secret[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) error {
	if want := hex.EncodedLen(len(s.secret)); len(text) != want {
		return fmt.Errorf("a seed has %d hexadecimal digits", want)
	}
	_, err := hex.Decode(s.secret[:], text)
	return err
}

// Entry returns the first entry that is not in avoid.
func (s Seed) Entry(doc *consensus.Document, avoid ...keys.ID) (consensus.Relay, error) {
	return s.drawing(doc, avoid).entry()
}

// Heir is Entry among the heirs.
func (s Seed) Heir(doc *consensus.Document, avoid ...keys.ID) (consensus.Relay, error) {
	return s.drawing(doc, avoid).heir()
}

// EntryThat is Entry among those that fit.
func (s Seed) EntryThat(doc *consensus.Document, fits func(*consensus.Relay) bool, avoid ...keys.ID) (consensus.Relay, error) {
	d := s.drawing(doc, avoid)
	d.fits = fits
	return d.entry()
}

// Path returns the first exit and middles, none of them in avoid, that go with entry.
func (s Seed) Path(doc *consensus.Document, entry consensus.Relay, avoid ...keys.ID) (Path, error) {
	return s.drawing(doc, avoid).path(doc, entry)
}

func (s Seed) ranking() *ranking {
	block, _ := aes.NewCipher(s.secret[:]) // the key has a valid size
	return &ranking{block: block}
}

func (s Seed) drawing(doc *consensus.Document, avoid []keys.ID) drawing {
	r := s.ranking()
	d := newDrawing(doc, rand.New(rand.NewPCG(r.hash(keys.ID{}, tierOrder), 0)), avoid)
	d.ranking = r
	return d
}

// These labels for ranking.hash are no positions.
const tierOrder, termLength = 0xff, 0xfe

// ranking is a keyed hash of relays.
type ranking struct {
	block cipher.Block
	// exit is the path's, once it is drawn. Each standby exit so has middles of its own, and
	// two that lie about one exit cannot do so about the next.
	exit   keys.ID
	buffer [aes.BlockSize]byte
}

func (r *ranking) hash(id keys.ID, position consensus.Side) uint64 {
	subtle.XORBytes(r.buffer[:], id[:aes.BlockSize], id[aes.BlockSize:])
	if position == consensus.MiddleOnly {
		r.block.Encrypt(r.buffer[:], r.buffer[:])
		subtle.XORBytes(r.buffer[:], r.buffer[:], r.exit[:])
		subtle.XORBytes(r.buffer[:], r.buffer[:], r.exit[aes.BlockSize:])
	}
	r.buffer[aes.BlockSize-1] = byte(position)
	r.block.Encrypt(r.buffer[:], r.buffer[:])
	return binary.BigEndian.Uint64(r.buffer[:])
}

// first gives each eligible relay an exponential delay whose rate is its weight, and
// returns the one with the least.
func (d *drawing) first(pool *consensus.Pool, position consensus.Side) (winner *consensus.Seat) {
	least := math.Inf(1)
	for i := range pool.Seats() {
		s := &pool.Seats()[i]
		uniform := (float64(d.ranking.hash(d.relays[s.Index].ID, position)>>12) + 0.5) / (1 << 52)
		// -log(1-u) is at least u, which rules out most relays without a logarithm.
		if uniform >= least*float64(s.Weight) {
			continue
		}
		if delay := -math.Log1p(-uniform) / float64(s.Weight); delay < least && d.eligible(s) {
			winner, least = s, delay
		}
	}
	return winner
}
