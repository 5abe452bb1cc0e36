package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func (p process) resume(how Resumption) error {
	return p.Resume(p.t.Context(), how, p.status().Held.AsOf)
}

func (p process) resumed() process {
	testkit.Must(0, p.resume(WentBackSendReplies))
	return p
}

func (p process) backUpAll() *memory {
	db := newMemory()
	for number, page := uint64(0), (BackupPage{}); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(p.t.Context(), 0, 7, number))))
		testkit.Must(0, page.Apply(p.t.Context(), db))
	}
	testkit.Must(0, HoldAtStart(p.t.Context(), db, Restored))
	return db
}

func TestNoMarkThatAStrangerCanShowHoldsASoundStore(t *testing.T) {
	t.Parallel()
	p, other := start(t, newMemory(), roomy), start(t, newMemory(), roomy)
	own, neighbour, elsewhere := newSource(1), newSource(2), newSource(1)
	var given []message.Mark
	for range 20 {
		p.send(own, []byte("a"))
		p.send(neighbour, []byte("b"))
		other.send(elsewhere, []byte("c"))
		given = append(given, own.marks.At(0), neighbour.marks.At(0), elsewhere.marks.At(0))
	}
	show := func(mark message.Mark) {
		t.Helper()
		for _, id := range []message.StreamID{own.id, newSource(3).id} {
			if p.hello(&source{id: id, marks: message.SetOf(mark)}); p.status().Held != nil {
				t.Fatalf("%v holds the store", mark)
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, mark := range given {
		show(mark)
		show(message.Mark{Count: mark.Count + 1 + random.Uint64N(30), Random: mark.Random})
		mark.Random[random.IntN(8)] ^= 1 << random.IntN(8)
		show(mark)
	}
	p.trimAll()
	for _, forgetting := range []int{2, 11} { // the stream, and then its ID
		for range forgetting {
			p.pass(message.Lifetime)
		}
		for _, mark := range given {
			show(mark)
		}
	}
}

func TestALaterMarkHoldsTheStoreUntilItsHistoryIsGivenUp(t *testing.T) {
	t.Parallel()
	db, old, young := newMemory(), newSource(1), newSource(2)
	p := start(t, db, roomy)
	p.send(old, []byte("kept"))
	earlier := db.copy()
	p.send(old, []byte("lost"))
	p.send(young, []byte("lost"))
	for _, s := range []*source{old, young} {
		p = start(t, &memory{rows: maps.Clone(earlier)}, roomy)
		p.pass(markSeason)
		testkit.Must(0, p.Hold(t.Context(), Copied))
		asOf := p.status().Held.AsOf
		p.want("a hello", p.hello(s).Refusal, message.ErrBusy)
		if err := p.Resume(t.Context(), Latest, asOf); !errors.Is(err, errNotLatest) {
			t.Errorf("calling it the latest gives %v", err)
		}
		if _, _, err := p.Pending(t.Context(), old.id, "", 0, 0, 1); !errors.Is(err, message.ErrBusy) {
			t.Errorf("asking for replies gives %v", err)
		}
		p.want("a hello", p.resumed().hello(s).Refusal, message.ErrRecall)
	}
}

func TestAStoreFromBeforeFormat6IsResumedOnlyOnceItIsBackedUp(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{5, 6} {
		db := newMemory()
		start(t, db, roomy).send(newSource(1), []byte("old"))
		db = &memory{rows: db.copy()}
		db.changeHeader(func(h *header) { h.Version = version })
		if upgraded := start(t, &memory{rows: db.copy()}, roomy); upgraded.status().Held != nil {
			t.Errorf("an upgrade from format %d holds the store", version)
		}
		testkit.Must(0, HoldAtStart(t.Context(), db, Restored))
		p := start(t, db, roomy)
		if version < firstWithMarks {
			if err := p.resume(WentBackSendReplies); !errors.Is(err, errUnbacked) {
				t.Errorf("without a new backup, resuming gives %v", err)
			}
			start(t, p.backUpAll(), roomy).resumed()
		}
		p.resumed()
	}
}

func TestAResumptionThatStopsMidwayHoldsEveryShardOrNone(t *testing.T) {
	t.Parallel()
	for round := range 6 {
		failing, restored := round%3, round < 3
		full, dbs := &countedReads{memory: newMemory()}, memories(3)
		dbs[failing] = full
		p := startOn(t, dbs, roomy)
		testkit.Must(0, p.AddToken(t.Context(), Token{Name: "bob", Digest: [32]byte{1}}))
		if restored { // each shard is then held under an ID of its own
			for _, s := range p.shards {
				testkit.Must(0, s.lane.change(t.Context(), operation{}, func(t *txn) { t.hold(Restored) }))
			}
		} else {
			testkit.Must(0, p.Hold(t.Context(), Restored))
		}
		asOf := p.status().Held.AsOf
		if full.full.Store(true); p.Resume(t.Context(), WentBackSendReplies, asOf) == nil {
			t.Fatal("it has resumed, and could not write")
		}
		full.full.Store(false)
		held, refusal := testkit.Must(p.SpreadHold(t.Context())) != nil, message.Code(0)
		if held {
			refusal = message.ErrBusy
		}
		for shard := range 3 {
			p.want("a hello", p.hello(sourceIn(shard, 0)).Refusal, refusal)
		}
		if held != (failing == 0) || held != errors.Is(p.CheckServesTokens(t.Context()), ErrHeld) {
			t.Fatalf("with shard %d full, it is held: %v", failing+1, held)
		} else if held {
			testkit.Must(0, p.Resume(t.Context(), WentBackSendReplies, asOf))
		}
		if tokens := testkit.Must(p.Tokens(t.Context())); len(tokens) > 0 || p.status().Held != nil {
			t.Errorf("it has the tokens %v, and the hold %v", tokens, p.status().Held)
		}
	}
}

func TestAHoldThatSpreadsAfterItsEndHoldsNothing(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(3), roomy)
	testkit.Must(0, p.shards[1].lane.change(t.Context(), operation{}, func(t *txn) { t.hold(Copied) }))
	seenElsewhere := firstHold(testkit.Must(p.holds(t.Context(), 0, [16]byte{})))
	testkit.Must(p.SpreadHold(t.Context()))
	p.want("a hello to another shard", p.hello(sourceIn(0, 0)).Refusal, message.ErrBusy)
	testkit.Must(0, p.resume(Latest))
	if testkit.Must(p.holds(t.Context(), Copied, seenElsewhere)); p.status().Held != nil {
		t.Error("the store is held again")
	}
}

func TestALaterMarkHoldsACopyFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	db, s := newMemory(), newSource(1)
	start(t, db, roomy).send(s, []byte("kept"))
	db = &memory{rows: db.copy()}
	db.changeHeader(func(h *header) { h.Version = 6 })
	earlier := db.copy()
	start(t, db, roomy).send(s, []byte("lost"))
	p := start(t, &memory{rows: earlier}, roomy)
	p.want("a hello", p.hello(s).Refusal, message.ErrBusy)
}

func TestAFloodOfFalseMarksPutsOffNoHold(t *testing.T) {
	t.Parallel()
	db := newMemory()
	p, honest := start(t, db, roomy), newSource(1)
	p.send(honest, []byte("kept"))
	snapshot := db.copy()
	p.send(honest, []byte("lost"))
	old := newMemory()
	old.rows = snapshot
	p = start(t, old, roomy)
	stranger := &source{id: newSource(2).id}
	for count := range uint64(message.MaxMarks) {
		stranger.marks = stranger.marks.With(message.SetOf(message.Mark{Count: 1 + count, Random: [8]byte{1}}))
	}
	for range 2 * sealChecksAtOnce / message.MaxMarks {
		p.hello(stranger)
	}
	if p.hello(honest); p.status().Held == nil {
		t.Error("the store serves on, although a source has shown that it is old")
	}
}

func TestAKeyStaysWithdrawnForAStreamThatARestoreTook(t *testing.T) {
	t.Parallel()
	first, s := start(t, newMemory(), roomy), newSource(1)
	backup := first.backUpAll()
	first.send(s, []byte("a tip"))
	testkit.Must(first.reply(s, []byte("regretted"), "key"))
	p := start(t, backup, roomy)
	if err := p.WithdrawByKey(t.Context(), s.id, "key", testkit.Must(p.StreamNow(t.Context(), s.id))); !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
	p.resumed().send(newSource(1), []byte("a tip"))
	if _, err := p.reply(s, []byte("regretted"), "key"); !errors.Is(err, ErrKeyExpired) {
		t.Errorf("a post under the withdrawn key gives %v", err)
	}
	testkit.Must(p.reply(s, []byte("another"), "other"))
}
