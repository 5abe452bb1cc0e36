package store

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// visible is what the service's calls can change.
type visible struct {
	streams []Summary
	unread  int
	tokens  []Token
}

func (p process) visible() visible {
	ctx := p.t.Context()
	return visible{testkit.Must(p.Streams(ctx, message.StreamID{}, 9)), len(testkit.Must(p.Next(ctx, "desk", Step{}))), testkit.Must(p.Tokens(ctx))}
}

var alice = Token{Name: "alice", Digest: [32]byte{1}}

// Each call takes effect, its answer is lost, more happens, and the call is repeated as Store.do would.
func TestARepeatedCallSparesWhatCameAfterIt(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Steady, func(t *testing.T) {
		p, s, ctx := start(t, nil, roomy), newSource(1), t.Context()
		p.send(s, []byte("old"))
		writeAgain := func() { p.send(s, []byte("new")) }
		for _, c := range []struct {
			call
			meanwhile func()
		}{
			{&nextCall{consumer: "desk", step: Step{Ack: []Ref{p.entries()[0].Ref()}}}, func() { testkit.Must(0, p.DropConsumer(ctx, "desk")) }},
			{&skipCall{consumer: "desk"}, writeAgain},
			{&dropConsumerCall{consumer: "desk"}, func() { testkit.Must(0, p.Skip(ctx, "desk")) }},
			{&tokensCall{add: alice}, func() { testkit.Must(0, p.DropToken(ctx, alice)) }},
			{&emptyStreamCall{stream: s.id}, func() {
				writeAgain()
				testkit.Must(p.reply(s, []byte("thanks"), ""))
				p.take(s)
				begun := uploadOf(message.AttachmentID{1}, []byte("a file"))
				begun.Messages = begun.Messages[:1]
				p.show(s, begun)
			}},
		} {
			own := new(ticket)
			if ticketed, ok := c.call.(interface{ ownTicket() *ticket }); ok {
				own = ticketed.ownTicket()
			}
			attempt := func() {
				p.onLeader(s.id, func(leader *shard) error {
					defer own.repeat()
					return c.on(ctx, leader)
				})
			}
			*own = p.replicas.tickets[0].issue()
			attempt()
			c.meanwhile()
			before := p.visible()
			if attempt(); !reflect.DeepEqual(p.visible(), before) {
				t.Errorf("a repeated %T made %+v of %+v", c.call, p.visible(), before)
			}
		}
	})
}

// The caller leaves as its call sets out for the leader, and no cancellation follows, as from a machine that hangs.
func TestACallThatIsOnItsWayAsItsCallerLeavesChangesNothing(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Steady, func(t *testing.T) {
		p, s := start(t, nil, roomy), newSource(1)
		p.send(s, []byte("read"))
		testkit.Must(0, p.Skip(t.Context(), "desk"))
		p.send(s, []byte("unread"))
		testkit.Must(0, p.AddToken(t.Context(), alice))
		unread, reply := p.entries()[1].Ref(), testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id}))
		for _, c := range []call{
			&draftsCall{drafts: []Draft{{Stream: s.id}}}, &withdrawCall{stream: s.id, ref: reply}, &backupCall{id: 1},
			&nextCall{consumer: "desk", step: Step{Ack: []Ref{unread}}}, &dropConsumerCall{consumer: "desk"}, &skipCall{consumer: "desk"},
			&tokensCall{add: Token{Name: "bob"}}, &tokensCall{revoke: alice},
			&deleteCall{ref: unread}, &emptyStreamCall{stream: s.id}, &banCall{stream: s.id, banned: true},
		} {
			var passedOn atomic.Bool
			before := p.visible()
			if err := p.do(WithCaller(t.Context(), func() bool { return passedOn.Swap(true) }), 0, c); !errors.Is(err, errCallerLeft) || !reflect.DeepEqual(p.visible(), before) {
				t.Errorf("%T gave %v, and made %+v of %+v", c, err, p.visible(), before)
			}
		}
	})
}

func TestALateCallForABackupsFirstPageLosesNoWrite(t *testing.T) {
	t.Parallel()
	db, restored, s := privateDB(t), privateDB(t), newSource(1)
	p := start(t, db, roomy)
	var page BackupPage
	for number := uint64(0); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 7, number))))
		if testkit.Must(0, page.Apply(t.Context(), restored)); number == 0 {
			p.send(s, []byte("a tip"))
			testkit.Must(p.Backup(t.Context(), 0, 7, 0))
		}
	}
	if !reflect.DeepEqual(allRows(t, restored), allRows(t, db)) {
		t.Error("the backup differs from the store")
	}
}

// tardy gives up on a commit, which takes effect just before the next begins.
type tardy struct {
	kv.DB
	givesUp atomic.Bool
	mu      sync.Mutex
	late    []kv.Pair
}

func (d *tardy) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.late != nil {
		testkit.Must(0, BackupPage{Writes: d.late}.Apply(ctx, d.DB))
		d.late = nil
	}
	return d.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if d.givesUp.Swap(false) {
			d.late, err = changes.Writes, kv.ErrUnavailable
		}
		return changes, err
	})
}

func TestABackupHasACommitThatWasGivenUpBeforeItBegan(t *testing.T) {
	t.Parallel()
	db, restored := &tardy{DB: privateDB(t)}, privateDB(t)
	p := start(t, db, roomy)
	p.send(newSource(1), []byte("one"))
	db.givesUp.Store(true)
	if _, err := p.Append(t.Context(), newSource(2).batch([]byte("two"))); err == nil {
		t.Fatal("the commit was not given up")
	}
	var page BackupPage
	for number := uint64(0); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 7, number))))
		if testkit.Must(0, page.Apply(t.Context(), restored)); number == 0 {
			p.send(newSource(3), []byte("three"))
		}
	}
	if !reflect.DeepEqual(allRows(t, restored), allRows(t, db)) {
		t.Error("the backup differs from the store")
	}
}

// slowFailure fails at once, then outlasts the patience and its leader, and then succeeds.
type slowFailure struct {
	announceCall
	attempts int
	depose   func()
}

func (f *slowFailure) on(context.Context, *shard) error {
	if f.attempts++; f.attempts == 2 {
		time.Sleep(2 * route.Patience)
		f.depose()
	} else if f.attempts > 2 {
		return nil
	}
	return kv.ErrUnavailable
}

func TestACallThatHasWaitedLongAtOneLeaderTriesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, router := newStore(1, Options{Logger: slog.New(slog.DiscardHandler)}), route.New(0, 1)
		store.replicas = &replicas{Replicas: route.Replicas{Router: router}}
		router.Start(nil, func(int, []byte) {})
		lead := func(term uint64) {
			go router.Serve(t.Context(), 0, term, new(shard))
			synctest.Wait()
		}
		lead(1)
		if err := store.do(t.Context(), 0, &slowFailure{depose: func() { lead(2) }}); err != nil {
			t.Error(err)
		}
	})
}
