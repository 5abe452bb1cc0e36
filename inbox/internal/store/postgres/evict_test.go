//go:build unix

package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// holdTurn returns once db has a turn, which it keeps until release is closed.
func holdTurn(t *testing.T, db *DB, release <-chan struct{}) (outcome <-chan error) {
	held, ended := make(chan struct{}), make(chan error, 1)
	go func() {
		ended <- db.Update(t.Context(), kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) {
			close(held)
			select {
			case <-release:
			case <-t.Context().Done():
			}
			return kv.Changes{}, nil
		})
	}()
	<-held
	return ended
}

// listen returns how often db has begun to listen.
func listen(t *testing.T, db *DB) *atomic.Int32 {
	var alarms atomic.Int32
	go db.Listen(t.Context(), func(news []byte) {
		if len(news) == 0 {
			alarms.Add(1)
		}
	})
	testkit.Eventually(t, "a process to listen", func() bool { return alarms.Load() == 1 })
	return &alarms
}

func TestAPausedProcessLosesItsTurnOnAServerThatTracksNoActivity(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL("alter database postgres set track_activities = off")
	holdTurn(t, open(t, server), nil)
	if err := writeWithin(t, 10*time.Second, open(t, server), kv.Changes{}); err != nil {
		t.Errorf("the other process got %v", err)
	}
}

func TestAProcessThatLivesKeepsItsTurnForLonger(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	slow, other := open(t, server), open(t, server)
	listen(t, slow)
	release := make(chan struct{})
	outcome := holdTurn(t, slow, release)
	time.AfterFunc(2500*time.Millisecond, func() { close(release) })
	if err := errors.Join(writeWithin(t, testkit.Patience, other, kv.Changes{}), <-outcome); err != nil {
		t.Errorf("a slow turn gave %v", err)
	}

	holdTurn(t, slow, nil)
	if err := writeWithin(t, 10*time.Second, other, kv.Changes{}); err != nil {
		t.Errorf("behind a turn without end, the other process got %v", err)
	}
}

// Otherwise each turn that a slow process loses would cost it the next.
func TestAFailureInOneLaneCostsNoSlowTurnInAnother(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	slow, other := open(t, server), open(t, server)
	alarms := listen(t, slow)
	release := make(chan struct{})
	outcome := holdTurn(t, slow, release)
	go func() {
		defer close(release)
		late, cancel := context.WithCancel(t.Context())
		cancel()
		for range 10 {
			_ = slow.Update(late, kv.Turn{Lane: 1}, nil, nil)
			time.Sleep(250 * time.Millisecond)
		}
	}()
	if err := errors.Join(writeWithin(t, testkit.Patience, other, kv.Changes{}), <-outcome); err != nil {
		t.Errorf("a slow turn gave %v", err)
	}
	testkit.Eventually(t, "the process to hear that anything may have happened", func() bool { return alarms.Load() > 1 })
}

func TestAFullDiskCostsNoSession(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := open(t, server)
	write(t, db, row(1, 0))
	server.SQL(fmt.Sprintf(`create function refuse() returns trigger language plpgsql as $$ begin raise sqlstate '%s'; end $$;
		create trigger full_disk before insert on lanternpost_data for each row execute function refuse()`, diskFull))
	if err := writeWithin(t, testkit.Patience, db, kv.Changes{Writes: []kv.Pair{row(2, 0)}}); !errors.Is(err, kv.ErrFull) {
		t.Fatalf("a write gave %v", err)
	}
	testkit.Must(0, db.Update(t.Context(), kv.Turn{}, nil, func(tx kv.Tx) (kv.Changes, error) {
		if tx.Interrupted {
			t.Error("the next read would have to begin a new term, for which there is no room")
		}
		return kv.Changes{}, nil
	}))
}
