package message

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"time"
)

// MaxWorkBits is the hardest challenge: some seconds of one core.
const MaxWorkBits = 26

// workRate is the hashes a second of a slow phone. A faster device waits as long as that
// one would have worked, so that the time of its answer does not tell it apart.
const workRate = 1 << 21

// Challenge is a flooded inbox's price for a new stream, in the manner of Hashcash.
type Challenge struct {
	Seed [16]byte
	Bits uint8
}

// Met reports whether nonce answers the challenge for a stream.
func (c Challenge) Met(stream StreamID, nonce uint64) bool {
	var input [40]byte
	copy(input[:], c.Seed[:])
	copy(input[16:], stream[:])
	binary.BigEndian.PutUint64(input[32:], nonce)
	digest := sha256.Sum256(input[:])
	return bits.LeadingZeros64(binary.BigEndian.Uint64(digest[:])) >= int(c.Bits)
}

// Solve returns the first nonce, counting from a given one, that answers the challenge.
func (c Challenge) Solve(ctx context.Context, stream StreamID, nonce uint64) (uint64, error) {
	for ; !c.Met(stream, nonce); nonce++ {
		if nonce%4096 == 0 && ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
	}
	return nonce, nil
}

// meetChallenge does the work that the inbox last asked for, if any. It counts on from the last
// answer, which will often do for a higher price too. The first count starts at random, so
// that a nonce does not say how many were tried.
func (ch *channel) meetChallenge() {
	ch.mu.Lock()
	challenge, state := ch.challenge, ch.state
	ch.challenge = nil
	ch.mu.Unlock()
	if challenge == nil {
		return
	}
	first, began := cmp.Or(state.Work, rand.Uint64()), time.Now()
	nonce, err := challenge.Solve(ch.ctx, state.ID(), first)
	if err != nil {
		return
	}
	select {
	case <-time.After(time.Duration(nonce-first)*time.Second/workRate - time.Since(began)):
	case <-ch.ctx.Done():
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.state.Work = nonce
}
