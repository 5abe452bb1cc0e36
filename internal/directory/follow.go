package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
)

var (
	errNothingNewer = errors.New("no newer consensus has been published")
	errStalled      = errors.New("no answer in time")
)

// follower is Run's own state.
type follower struct {
	*Tracker
	source   int       // the authority to ask first
	epoch    uint64    // the newest held, which due and since are for
	due      time.Time // network time
	since    time.Time // when the first fetch of the next epoch began
	retryAt  time.Time
	urgent   uint64 // the wanted epoch that retryAt allows for
	clockSet time.Time
	compared time.Time // when the entry was last asked only for its clock
	saved    [2]*edition

	steady, local time.Time // the monotonic and the local clock, read together
}

// Run follows the consensus until ctx ends, and then returns nil.
func (t *Tracker) Run(ctx context.Context) error {
	if t.fixed {
		<-ctx.Done()
		return nil
	}
	f := follower{Tracker: t, source: rand.IntN(len(t.cfg.Authorities))}
	if v := t.view.Load(); v.current != nil {
		f.saved = [2]*edition{v.current, v.next}
		if t.Now().Before(v.current.Document.Start) {
			t.doubtsClock.Store(true)
		}
	}
	for ctx.Err() == nil {
		changed := t.Changed()
		wait := f.step(ctx)
		f.save()
		select {
		case <-time.After(min(wait, time.Minute)): // timers stand still while a device sleeps
		case <-changed:
		case <-t.asked:
			if f.epoch > 0 && f.wanted.Load().Epoch > f.urgent {
				f.urgent, f.since, f.retryAt = f.wanted.Load().Epoch, time.Time{}, time.Time{}
			}
		case <-ctx.Done():
		}
	}
	return nil
}

// step does what is due, and returns how long until more is.
func (f *follower) step(ctx context.Context) time.Duration {
	f.undoStepBack()
	f.promote()
	v := f.view.Load()
	if newest := v.newest().document(); newest != nil && newest.Epoch != f.epoch {
		f.epoch, f.due = newest.Epoch, fetchTime(newest, f.cfg.Mirror != nil, rand.Float64())
		f.since, f.retryAt = time.Time{}, time.Time{}
	}
	// A relay says that the next epoch is in force, and this clock says that it is not.
	early := v.next != nil && f.wanted.Load().Epoch >= v.next.Document.Epoch
	if doubts := f.doubtsClock.Swap(false) || early; doubts && f.cfg.Mirror == nil {
		f.checkClock(ctx)
	} else if doubts && time.Since(f.compared) >= Grace(f.length()) {
		_ = f.ask(ctx, 0, f.openMirror) // which checks the clock if the entry's disagrees
		f.compared = time.Now()
		return 0
	}
	if wait := f.due.Sub(f.Now()); wait > 0 && f.wanted.Load().Epoch <= f.epoch {
		if early {
			return min(wait, Grace(f.length()))
		}
		return wait
	}
	if wait := time.Until(f.retryAt); wait > 0 {
		return wait
	}

	began := time.Now()
	if f.since.IsZero() {
		f.since = began
	}
	err := f.fetch(ctx)
	if ctx.Err() == nil {
		f.lastError.Store(&err)
	}
	if err != nil {
		f.cfg.Logger.Debug("no new consensus", "error", err)
		pause := clamp(time.Since(f.since)/8, 100*time.Millisecond, max(time.Second, f.length()/8))
		f.retryAt = began.Add(pause/2 + rand.N(pause))
	}
	return 0
}

// length is the epoch's, or a guess before the first consensus.
func (f *follower) length() time.Duration {
	if newest := f.view.Load().newest(); newest != nil {
		return newest.Document.Length
	}
	return clamp(time.Since(f.since), 6*time.Second, time.Minute)
}

// patience is how long a source may keep silent.
func (f *follower) patience() time.Duration {
	return clamp(f.length()/2, 1500*time.Millisecond, 10*time.Second)
}

func (f *follower) tolerance() time.Duration { return clockTolerance(f.length()) }

func (f *follower) checkClock(ctx context.Context) {
	if f.epoch == 0 || time.Since(f.clockSet) > 2*Grace(f.length()) {
		f.undoStepBack()
		f.setClock(ctx, f.patience(), f.tolerance())
		f.clockSet = time.Now()
	}
}

// fetch asks the mirror and, where that is not enough, the authorities.
func (f *follower) fetch(ctx context.Context) error {
	hold := min(Lead(f.length())/2, 5*time.Second)
	if f.epoch == 0 {
		hold = min(time.Since(f.since), maxHold)
	}
	urgent := f.wanted.Load().Epoch > f.epoch
	if urgent {
		hold = 0
	}
	if f.cfg.Mirror != nil && f.epoch > 0 {
		err := f.ask(ctx, hold, f.openMirror)
		wanted := f.wanted.Load()
		if urgent = wanted.Epoch > f.epoch && !wanted.Start.After(f.Now()); err == nil || !urgent && !f.Stale() {
			return err
		}
		hold = 0
	}
	var err error
	for range f.cfg.Authorities {
		authority := f.cfg.Authorities[f.source]
		err = f.ask(ctx, hold, func(ctx context.Context, hold time.Duration) (io.ReadCloser, int64, error) {
			return f.openAuthority(ctx, authority, hold)
		})
		if err == nil {
			return nil
		}
		f.source = (f.source + 1) % len(f.cfg.Authorities)
		if errors.Is(err, errNothingNewer) && !urgent {
			return err
		}
		err = fmt.Errorf("authority at %s: %w", authority.Address, err)
	}
	return err
}

// opener sends a request, and returns the update that answers it, and its length.
type opener func(ctx context.Context, hold time.Duration) (io.ReadCloser, int64, error)

// ask returns nil if it got a newer consensus.
func (f *follower) ask(ctx context.Context, hold time.Duration, open opener) error {
	sent := f.Now()
	data, err := f.download(ctx, hold, open)
	if err != nil {
		return err
	}
	got, err := decodeUpdate(data)
	if err != nil {
		return err
	}
	if got.clock.Before(sent.Add(-f.tolerance())) || got.clock.After(f.Now().Add(f.tolerance())) {
		f.checkClock(ctx)
	}
	if err = f.apply(got.items, false); err != nil {
		f.cfg.Logger.Warn("refused a consensus", "error", err)
	} else if f.view.Load().newestEpoch() == f.epoch {
		return errNothingNewer
	}
	return err
}

func (f *follower) download(ctx context.Context, hold time.Duration, open opener) (data []byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, silence := time.Now(), time.AfterFunc(hold+f.patience(), func() { cancel(errStalled) })
	defer silence.Stop()
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if failure, ok := errors.AsType[*net.OpError](err); ok {
			err = failure.Err // the rest names this device's address
		}
	}()
	body, length, err := open(ctx, hold)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if length < 0 || length > maxUpdateBytes {
		return nil, fmt.Errorf("an update needs a length of at most %d bytes", maxUpdateBytes)
	}
	const chunk, trusted = 4 << 10, 1 << 20 // only so much is set aside on the sender's word
	for data = make([]byte, 0, min(length, trusted)); int64(len(data)) < length; silence.Reset(f.patience()) {
		from, size := len(data), min(chunk, int(length)-len(data))
		data = slices.Grow(data, size)[:from+size]
		if _, err := io.ReadFull(body, data[from:]); err != nil {
			return nil, err
		}
		if time.Since(began) > transferLimit {
			return nil, errStalled
		}
	}
	return data, nil
}

func (f *follower) openAuthority(ctx context.Context, authority consensus.Authority, hold time.Duration) (io.ReadCloser, int64, error) {
	url := fmt.Sprintf("http://%s/v1/update?have=%d&hold_ms=%d", authority.Address, f.epoch, hold.Milliseconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, 0, err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return nil, 0, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, 0, errors.Join(fmt.Errorf("HTTP status %d", response.StatusCode), response.Body.Close())
	}
	return response.Body, response.ContentLength, nil
}

func (f *follower) openMirror(ctx context.Context, hold time.Duration) (io.ReadCloser, int64, error) {
	conn, err := f.cfg.Mirror(ctx)
	if err != nil {
		return nil, 0, fmt.Errorf("entry: %w", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	var length uint32
	if err = binary.Write(conn, binary.BigEndian, mirrorRequest{formatVersion, f.epoch, uint32(hold.Milliseconds())}); err == nil {
		err = binary.Read(conn, binary.BigEndian, &length)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("entry: %w", err)
	}
	return io.NopCloser(conn), int64(length), nil
}
