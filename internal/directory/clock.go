package directory

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
)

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

// watchSteps keeps network time going when the local clock is set back. A step
// forward may be sleep. A relay checks it at once; a phone, which sleeps all the
// time, waits until a fetch is due or a build is refused.
func (f *follower) watchSteps() {
	steady, local := time.Now(), f.cfg.Clock().Round(0)
	switch step := local.Sub(f.local) - steady.Sub(f.steady); {
	case f.steady.IsZero():
	case step < -time.Second:
		f.offset.Add(int64(-step))
	case step > time.Second:
		f.provedAt = time.Time{}
		if f.cfg.Mirror == nil {
			f.doubtsClock.Store(true)
		}
	}
	f.steady, f.local = steady, local
}

// proveTime sets the clock by the authorities' signed times, unless it has just
// done so. It reports whether enough of them answered.
func (f *follower) proveTime(ctx context.Context, via source) bool {
	if f.epoch > 0 && time.Since(f.provedAt) <= 2*Grace(f.length()) {
		return true
	}
	f.proving.Lock()
	defer f.proving.Unlock()
	f.watchSteps()
	authorities := f.Authorities()
	readings, faulty := f.readClocks(ctx, via, authorities), consensus.Faulty(len(authorities))
	if len(readings) <= faulty {
		return false
	}
	f.provedAt = time.Now()
	if by := correction(readings, faulty, f.tolerance()); by != 0 {
		offset := time.Duration(f.offset.Add(int64(by)))
		f.cfg.Logger.Info("following the authorities' time", "local_clock_behind_by", offset.Round(time.Millisecond))
		f.promote()
		if by < 0 {
			f.demote()
		}
	}
	return true
}

// readClocks returns at most one reading for each authority, and stops at a quorum.
func (f *follower) readClocks(ctx context.Context, via source, authorities []consensus.Authority) (readings []reading) {
	ctx, cancel := context.WithTimeout(ctx, f.patience())
	defer cancel()
	var own nonce
	rand.Read(own[:])
	sent, unheard := f.Now(), slices.Clone(authorities)
	for challenge, signed := range via.times(ctx, own) {
		i := slices.IndexFunc(unheard, func(a consensus.Authority) bool { return a.ID == signed.Authority })
		if i < 0 || !signed.answers(challenge) {
			continue
		}
		unheard = slices.Delete(unheard, i, i+1)
		clock := time.Unix(0, signed.UnixNano)
		readings = append(readings, reading{clock.Sub(f.Now()), clock.Sub(sent)})
		if len(readings) == consensus.Quorum(len(authorities)) {
			break
		}
	}
	return readings
}
