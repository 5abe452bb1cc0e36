package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/internal/directory/consensus"
)

// runner is the state of Run.
type runner struct {
	*Log
	node        *node
	markChecked func()
	joined      bool
	// stuckAt is the height at the last survey if others were ahead of it, and otherwise -1.
	stuckAt int64
	// failure is why the reactor last failed, until the replica has been rebuilt.
	failure       error
	failedAt      time.Time
	waitingSince  time.Time
	warnOfLag     rate.Sometimes
	warnOfTrouble rate.Sometimes
}

// Run takes part in agreement until ctx ends. After any failure it tries again, and Trouble says why.
func (l *Log) Run(ctx context.Context) {
	r := &runner{Log: l, markChecked: sync.OnceFunc(func() { close(l.checked) }), stuckAt: -1, waitingSince: time.Now()}
	r.warnOfLag.Interval, r.warnOfTrouble.Interval = 10*time.Second, 10*time.Second
	defer r.stop()
	for {
		seen := l.survey(ctx, !r.joined)
		if ctx.Err() != nil {
			return
		}
		r.follow(ctx, seen)
		wanted := l.attending.Load() > 0 || !r.joined || l.settling()
		r.report(r.takePart(seen, wanted))
		select {
		case <-time.After(r.pause(wanted)):
		case <-l.woken:
			r.waitingSince = time.Now()
		case r.failure = <-r.node.failures():
			r.stop()
			r.failedAt = time.Now()
			r.report(r.failure)
		case <-ctx.Done():
			return
		}
	}
}

func (r *runner) stop() {
	r.node.stop()
	r.node = nil
}

// follow acts on what the other members said.
func (r *runner) follow(ctx context.Context, seen survey) {
	r.seen.Store(&seen)
	if seen.quorate {
		r.setClock(clockOffset(seen.clocks))
	}
	for _, shown := range seen.own {
		r.signed.add(shown)
	}
	// Checkpoints over HTTP would hide that this member's votes reach nobody.
	if n := r.node; n != nil && seen.height > r.Height() && time.Since(n.started) > 2*r.cfg.Timeout && !n.met.Load() {
		r.isolated.Store(slices.Contains(r.Validators(), r.cfg.Identity.ID())) // others need not let a newcomer in yet
	} else if n != nil && n.met.Load() {
		r.isolated.Store(false)
	}
	// A running reactor closes a small gap by itself, so it gets one survey's time.
	if seen.height > r.Height() && (r.node == nil || r.Height() == r.stuckAt) {
		err := r.catchUp(ctx, seen, r.stop)
		if err == nil {
			r.cfg.Logger.Info("caught up from another authority", "height", r.Height())
		} else if ctx.Err() == nil {
			r.behind.Store(new(fmt.Errorf("it is behind the other authorities, and cannot catch up: %w", err)))
			r.warnOfLag.Do(func() {
				r.cfg.Logger.Warn("behind the other authorities", "height", r.Height(), "theirs", seen.height, "error", err)
			})
		}
	}
	r.stuckAt = -1
	if seen.height > r.Height() {
		r.stuckAt = r.Height()
	} else {
		r.behind.Store(new(error))
		r.markChecked()
	}
}

// takePart starts or stops the reactor. It returns what keeps this member from voting, other than a missing quorum.
func (r *runner) takePart(seen survey, wanted bool) error {
	if err := r.checkCurrent(seen); err != nil {
		r.stop()
		return err
	}
	if err := r.rebuild(); err != nil {
		return err
	}
	if !wanted || seen.height > r.Height()+keptBlocks || r.node != nil && !slices.Equal(r.node.members, r.peers()) {
		r.stop()
	}
	if r.node != nil && seen.quorate {
		r.node.endStuckPrevotes(r.cfg.Timeout)
	}
	// A liar may be alone in holding the next block, so that one is no reason to stay out.
	if r.node != nil || !wanted || !seen.quorate || seen.height > r.Height()+1 {
		return nil
	}
	var err error
	r.node, err = r.startNode()
	if errors.Is(err, syscall.EADDRINUSE) { // between votes, any outgoing connection may have taken it
		return fmt.Errorf("the peer port is not free: %w", err)
	}
	if errors.Is(err, errReplay) {
		r.failure, r.failedAt = err, time.Now()
	}
	if err == nil && !r.joined {
		r.joined = true
		r.markChecked()
		close(r.caughtUp)
	}
	return err
}

// checkCurrent returns why this member's state may be older than what was agreed. A quorum that
// agrees with it proves nothing, since all of them may have started on old disks. But every
// quorum has a member among any f+1 that are voting, and the witnesses saw what it published.
func (r *runner) checkCurrent(seen survey) error {
	if voted := r.signed.height(); voted > r.Height()+1 {
		return fmt.Errorf("it has voted on block %d, but its disk ends at block %d", voted, r.Height())
	}
	err, validators := r.cfg.Witnesses(), r.Validators()
	if errors.Is(err, ErrUnconfirmed) && (r.joined || among(validators, seen.voting) > consensus.Faulty(len(validators))) {
		return nil
	}
	return err
}

// rebuild goes back to the newest checkpoint after the reactor failed, perhaps halfway through a block.
func (r *runner) rebuild() error {
	if r.failure == nil || time.Since(r.failedAt) < r.cfg.Timeout {
		return r.failure
	}
	err := r.reload()
	if err == nil {
		r.failure = nil
	}
	r.failedAt = time.Now()
	return err
}

// reload writes the newest checkpoint again, which shows that the disk works, and continues from it.
func (l *Log) reload() error {
	newest := l.newest()
	if newest == nil {
		return l.begin()
	}
	if err := l.save(newest); err != nil {
		return err
	}
	return l.restore(newest)
}

func (r *runner) report(trouble error) {
	r.trouble.Store(&trouble)
	if trouble != nil && !errors.Is(trouble, ErrUnconfirmed) {
		r.warnOfTrouble.Do(func() { r.cfg.Logger.Warn("not voting", "cause", trouble) })
	}
}

// pause returns the time until the next survey.
func (r *runner) pause(wanted bool) time.Duration {
	switch {
	case r.node != nil:
		r.waitingSince = time.Now()
		return max(time.Second, 2*r.cfg.Timeout)
	case !wanted && r.Trouble() == nil:
		r.waitingSince = time.Now()
		return time.Minute
	default:
		return min(time.Second, 50*time.Millisecond+time.Since(r.waitingSince)/16)
	}
}
