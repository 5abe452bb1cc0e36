package directory

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

const timePurpose = "lanternpost time 1"

// reading is the range in which one authority's clock lies, relative to Now.
type reading struct{ least, most time.Duration }

// correction returns how far to move a clock: as far as at least one honest
// authority demands, and not at all within tolerance.
func correction(readings []reading, faulty int, tolerance time.Duration) time.Duration {
	if len(readings) <= faulty {
		return 0
	}
	var least, most []time.Duration
	for _, r := range readings {
		least, most = append(least, r.least), append(most, r.most)
	}
	slices.Sort(least)
	slices.Sort(most)
	if behind := least[len(least)-1-faulty]; behind > tolerance {
		return behind
	}
	if ahead := most[faulty]; ahead < -tolerance {
		return ahead
	}
	return 0
}

// undoStepBack keeps network time going when the local clock is set back. A step
// forward looks like sleep, and makes a fetch due, which then shows the error.
func (f *follower) undoStepBack() {
	steady, local := time.Now(), f.cfg.Clock().Round(0)
	if back := steady.Sub(f.steady) - local.Sub(f.local); !f.steady.IsZero() && back > time.Second {
		f.offset.Add(int64(back))
		f.saved = [2]*edition{}
	}
	f.steady, f.local = steady, local
}

// setClock asks every authority for the time.
func (t *Tracker) setClock(ctx context.Context, patience, tolerance time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	n := len(t.cfg.Authorities)
	answers := make(chan *reading, n)
	for _, authority := range t.cfg.Authorities {
		go func() { answers <- t.readClock(ctx, authority) }()
	}
	var readings []reading
	for range n {
		if answer := <-answers; answer != nil {
			if readings = append(readings, *answer); len(readings) == consensus.Quorum(n) {
				cancel()
			}
		}
	}
	if by := correction(readings, consensus.Faulty(n), tolerance); by != 0 {
		offset := time.Duration(t.offset.Add(int64(by)))
		t.cfg.Logger.Info("following the authorities' time", "local_clock_behind_by", offset.Round(time.Millisecond))
		t.promote()
	}
}

func (t *Tracker) readClock(ctx context.Context, authority consensus.Authority) *reading {
	nonce, sent := rand.Text(), t.Now()
	answer, err := fetch.Get(ctx, t.client, authority.Address, "/v1/time?nonce="+nonce, 1024)
	if err != nil || len(answer) != 8+ed25519.SignatureSize || !authority.ID.Verify(timePurpose, append(answer[:8:8], nonce...), answer[8:]) {
		return nil
	}
	clock := time.Unix(0, int64(binary.BigEndian.Uint64(answer)))
	return &reading{clock.Sub(t.Now()), clock.Sub(sent)}
}
