package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func ackOf(page ...Entry) (refs []Ref) {
	for _, entry := range page {
		refs = append(refs, entry.Ref())
	}
	return refs
}

func textsOf(page []Entry) string {
	var texts []string
	for _, entry := range page {
		texts = append(texts, string(entry.Body))
	}
	return strings.Join(texts, " ")
}

func (p process) step(name string, step Step) []Entry {
	return testkit.Must(p.Next(p.t.Context(), name, step))
}

// consume acknowledges all that a consumer is given, in small pages, and returns that.
func (p process) consume(name string) (all []Entry) {
	for page := p.step(name, Step{Limit: 150}); len(page) > 0; page = p.step(name, Step{Ack: ackOf(page...), Limit: 150}) {
		all = append(all, page...)
	}
	return all
}

func (p process) say(s *source, texts string) {
	for text := range strings.FieldsSeq(texts) {
		p.send(s, []byte(text))
	}
}

func wantTexts(t *testing.T, what string, page []Entry, want string) {
	t.Helper()
	if got := textsOf(page); got != want {
		t.Errorf("%s: got %q, want %q", what, got, want)
	}
}

// inBothKinds runs a test on a database that can peek, and on one that cannot.
func inBothKinds(t *testing.T, test func(*testing.T, process)) {
	t.Parallel()
	t.Run("embedded", func(t *testing.T) { test(t, start(t, openFolder(t.TempDir()), roomy)) })
	t.Run("memory", func(t *testing.T) { test(t, start(t, newMemory(), roomy)) })
}

func (p process) runsOf(name string) runs[Place] {
	s := p.shards[0]
	return testkit.Must(fetch[consumerRecord](p.t.Context(), s, consumer(name).key(s.names.Load()))).Acked
}

func TestAConsumerGetsWhatItHasNotAcknowledged(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		wantTexts(t, "an empty store", p.step("desk", Step{}), "")
		p.say(newSource(1), "a b c d e")
		all := p.step("desk", Step{})
		wantTexts(t, "with a limit", p.step("desk", Step{Limit: 2}), "a b")
		p.say(newSource(2), "f")
		wantTexts(t, "after a gap", p.step("desk", Step{Ack: []Ref{all[3].Ref().Short(), all[1].Ref(), all[1].Ref()}}), "a c e f")
		wantTexts(t, "another consumer", p.step("archive", Step{}), "a b c d e f")
		wantTexts(t, "after stale refs", p.step("desk", Step{Ack: []Ref{NewRef(uint64(all[0].Place), all[2].ID), NewRef(1<<40, all[0].ID)}, Delete: true}), "a c e f")
		wantTexts(t, "after deleting", p.step("desk", Step{Ack: ackOf(all[:2]...), Delete: true}), "c e f")
		wantTexts(t, "the other, after that", p.consume("archive"), "c d e f")
		if got := p.status().Consumers; !slices.Equal(got, []string{"archive", "desk"}) {
			t.Errorf("the consumers are %q", got)
		}
		grown := p.Grown(0)
		testkit.Must(0, errors.Join(p.DropConsumer(t.Context(), "archive"), p.DropConsumer(t.Context(), "unknown")))
		<-grown
		wantTexts(t, "once it is dropped", p.step("archive", Step{}), "c d e f")
	})
}

func TestSkipPassesOnlyWhatHasBeenSaved(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		s := newSource(1)
		testkit.Must(0, p.Skip(t.Context(), "desk"))
		early := testkit.Must(p.ConsumerNow(t.Context(), "desk"))
		p.say(s, "a b")
		late := testkit.Must(p.ConsumerNow(t.Context(), "desk"))
		p.say(s, "c")
		testkit.Must(0, errors.Join(p.SkipAsOf(t.Context(), 0, "desk", late), p.SkipAsOf(t.Context(), 0, "desk", early)))
		wantTexts(t, "after an as_of", p.step("desk", Step{}), "c")
		testkit.Must(0, p.Skip(t.Context(), "desk"))
		p.say(s, "d")
		wantTexts(t, "after all", p.step("desk", Step{}), "d")
	})
}

func TestAPageOfLargeMessagesIsCutShort(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		p.send(newSource(1), repeated(200, strings.Repeat("x", 60_000))...)
		if page := p.step("desk", Step{}); len(page) == 0 || len(page)*60_000 > kv.ScanBytes+60_000 {
			t.Errorf("a page has %d messages", len(page))
		}
		if all := p.consume("desk"); len(all) != 200 || len(p.runsOf("desk")) != 1 {
			t.Errorf("%d messages left %d runs", len(all), len(p.runsOf("desk")))
		}
	})
}

func TestAPageCostsOneRowBesideTheTotalsAndALookNone(t *testing.T) {
	t.Parallel()
	db := newMemory()
	p := start(t, db, roomy)
	for number := range 8 {
		p.send(newSource(number), repeated(100, "hello")...)
	}
	var rows atomic.Int64
	db.beforeCommit.Store(new(func(changes kv.Changes) { rows.Add(int64(len(changes.Writes))) }))
	page := p.step("desk", Step{Limit: 100})
	stuck := page[40]
	for pages := int64(0); len(page) > 1; pages++ {
		if got := rows.Load(); got != 2*pages {
			t.Fatalf("acknowledging %d pages wrote %d rows", pages, got)
		}
		page = p.step("desk", Step{Ack: slices.DeleteFunc(ackOf(page...), func(r Ref) bool { return r == stuck.Ref() }), Limit: 100})
		if got := p.runsOf("desk"); len(got) != 2 {
			t.Fatalf("one message that was passed over left the runs %v", got)
		}
	}
	if p.step("desk", Step{Ack: ackOf(stuck)}); len(p.runsOf("desk")) != 1 {
		t.Errorf("in the end the runs are %v", p.runsOf("desk"))
	}
}

func TestABadStepIsRefused(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(2), roomy)
	p.say(newSource(1), "a")
	ref := p.step("A-1.b_"+strings.Repeat("c", 58), Step{})[0].Ref()
	for _, name := range []string{"", "..", "-a", "a/b", "a b", "a\n", "é", strings.Repeat("a", 65)} {
		_, err := p.Next(t.Context(), name, Step{})
		for _, err := range []error{err, p.Skip(t.Context(), name), p.DropConsumer(t.Context(), name)} {
			if !errors.Is(err, ErrInvalid) {
				t.Errorf("the name %q gave %v", name, err)
			}
		}
	}
	for i, step := range []Step{{Shard: -1}, {Shard: 3, Ack: []Ref{ref}}, {Ack: []Ref{ref, {Number: ref.Number}}}, {Ack: slices.Repeat([]Ref{ref}, MaxPage+1)}} {
		if _, err := p.Next(t.Context(), "desk", step); !errors.Is(err, ErrInvalid) {
			t.Errorf("step %d gave %v", i, err)
		}
	}
	wantTexts(t, "afterwards", p.step("desk", Step{}), "a")
}

func TestConsumersAreBounded(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		p.say(newSource(1), "a")
		skip := func(name string) error { return p.Skip(t.Context(), name) }
		testkit.Must(0, skip("tmp-killed"))
		p.say(newSource(2), "b")
		testkit.Must(0, skip("tmp-live"))
		testkit.Must(0, together(MaxConsumers-1, func(i int) error { return skip(fmt.Sprint(i)) }))
		if names := p.status().Consumers; len(names) != MaxConsumers || slices.Contains(names, "tmp-killed") {
			t.Fatalf("there are %d consumers, of which the last are %q", len(names), names[len(names)-2:])
		}
		testkit.Must(0, skip("last"))
		all := p.step("more", Step{})
		if _, err := p.Next(t.Context(), "more", Step{Ack: ackOf(all...)}); !errors.Is(err, ErrInvalid) || !errors.Is(skip("more"), ErrInvalid) {
			t.Errorf("one more gave %v", err)
		}
		wantTexts(t, "one that deletes needs no row", p.step("more", Step{Ack: ackOf(all[0]), Delete: true}), "b")
		testkit.Must(0, errors.Join(skip("0"), p.DropConsumer(t.Context(), "0"), skip("more")))
	})
}

func TestRunsAreBounded(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		p.send(newSource(1), repeated(2*maxRuns+2*MaxPage, "hello")...)
		all := p.consume("all")
		var alternate []Ref
		for i := 1; i < len(all); i += 2 {
			alternate = append(alternate, all[i].Ref())
		}
		acked := 0
		var err error
		for part := range slices.Chunk(alternate, MaxPage) {
			if _, err = p.Next(t.Context(), "desk", Step{Ack: part, Limit: 1}); err != nil {
				break
			}
			acked += len(part)
		}
		if !errors.Is(err, ErrInvalid) || acked < maxRuns-MaxPage {
			t.Errorf("after %d gaps it gave %v", acked, err)
		}
		if rest := p.consume("desk"); len(rest) != len(all)-acked || len(p.runsOf("desk")) != 1 {
			t.Errorf("it then got %d of %d messages, in %d runs", len(rest), len(all)-acked, len(p.runsOf("desk")))
		}
	})
}

// stalling hangs or fails on demand, and can refuse to store a consumer.
type stalling struct {
	kv.DB
	hung, down, full atomic.Bool
}

func (s *stalling) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if s.hung.Load() {
		<-ctx.Done()
	}
	if s.down.Load() || ctx.Err() != nil {
		return kv.ErrUnavailable
	}
	return s.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if s.full.Load() && slices.ContainsFunc(changes.Writes, func(row kv.Pair) bool { return row.Key[0] == tableConsumer }) {
			return kv.Changes{}, kv.ErrFull
		}
		return changes, err
	})
}

func TestAFullStoreCanBeReadAndEmptied(t *testing.T) {
	t.Parallel()
	db := &stalling{DB: newMemory()}
	p := start(t, db, roomy)
	p.say(newSource(1), "a b")
	db.full.Store(true)
	first := ackOf(p.step("desk", Step{})[0])
	if _, err := p.Next(t.Context(), "desk", Step{Ack: first}); !errors.Is(err, kv.ErrFull) {
		t.Errorf("an acknowledgement that was not stored gave %v", err)
	}
	wantTexts(t, "after deleting", p.step("desk", Step{Ack: first, Delete: true}), "b")
}

func TestShardsTakeTurns(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(3), roomy)
	p.say(sourceIn(0, 0), "a a a")
	p.say(sourceIn(2, 0), "c c c")
	wantTexts(t, "an empty shard", p.step("desk", Step{Shard: 2}), "")
	var all []Entry
	for page := p.step("desk", Step{Shard: 3, Limit: 1}); len(page) > 0; page = p.step("desk", Step{Ack: ackOf(page...), Limit: 1}) {
		all = append(all, page...)
	}
	wantTexts(t, "in turn", all, "c a c a c a")
}

func TestReadingOneShardWaitsForNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		first := &stalling{DB: newMemory()}
		p, s := startOn(t, []kv.DB{first, newMemory()}, roomy).asLeader(), sourceIn(1, 0)
		p.say(s, "a b")
		first.hung.Store(true)
		began := time.Now()
		page := p.step("desk", Step{Shard: 2, Limit: 1})
		wantTexts(t, "one shard", p.step("desk", Step{Shard: 2, Ack: ackOf(page...), Delete: true}), "b")
		if took := time.Since(began); took >= headStart {
			t.Errorf("reading one shard took %v", took)
		}
		page = p.step("desk", Step{Ack: ackOf(page...)})
		wantTexts(t, "any shard", page, "b")
		time.AfterFunc(time.Second, func() { p.say(s, "c") })
		page = p.step("desk", Step{Ack: ackOf(page...)})
		if wantTexts(t, "a message that comes meanwhile", page, "c"); time.Since(began) > 2*time.Second {
			t.Errorf("reading any shard took %v", time.Since(began))
		}
		if _, err := p.Next(t.Context(), "desk", Step{Ack: ackOf(page...)}); !errors.Is(err, ErrIncomplete) || !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("with nothing in the other shard, it gave %v", err)
		}
	})
}

func TestPlacesCountOnWithoutTheClock(t *testing.T) {
	t.Parallel()
	dir, s := t.TempDir(), newSource(1)
	for want := range Place(3) {
		p := startAt(t, []kv.DB{openFolder(dir)}, roomy, time.Duration(want)*time.Hour)
		p.say(s, "hello")
		if got := p.consume("desk"); len(got) != 1 || got[0].Place != want+1 {
			t.Errorf("after start %d came %+v", want+1, got)
		}
		testkit.Must(0, p.Close())
	}
}

// Before format 6, a reader's cursor could be another shard's, and this one then stored it as its floor.
func TestANewMessageIsBeyondEveryOldCursor(t *testing.T) {
	t.Parallel()
	const cursor = 1 << 50
	dbs := memories(2)
	testkit.Must(0, startOn(t, dbs, roomy).Close())
	dbs[1].(*memory).rows[string(totalsKey())] = keyBuilder(nil).number(7).number(cursor).number(0).number(0).number(0)
	p := startOn(t, dbs, roomy)
	p.say(sourceIn(1, 0), "new")
	if place := p.step("desk", Step{})[0].Place; place <= cursor {
		t.Errorf("it has the place %d", place)
	}
}

func TestOnlyARefDeletesOrOpensAMessage(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		p.attach(newSource(1), randomID(), []byte("file"))
		ref := p.step("desk", Step{})[0].Ref()
		for other, want := range map[Ref]error{NewRef(ref.Number, randomID()): ErrNotFound, {Number: ref.Number}: ErrInvalid} {
			if _, err := p.Attachment(t.Context(), other); !errors.Is(err, want) || !errors.Is(p.Delete(t.Context(), other), want) {
				t.Errorf("%v gave %v", other, err)
			}
		}
		testkit.Must(p.Attachment(t.Context(), ref.Short()))
		testkit.Must(0, p.Delete(t.Context(), ref.Short()))
		if err := p.Delete(t.Context(), ref); !errors.Is(err, ErrNotFound) {
			t.Errorf("deleting it again gave %v", err)
		}
	})
}

func TestAStreamsPagesGoByRef(t *testing.T) {
	inBothKinds(t, func(t *testing.T, p process) {
		s := newSource(1)
		p.say(s, "a b c")
		p.say(newSource(2), "other")
		p.say(s, "d e f g")
		read := func(after Ref) []Entry { return testkit.Must(p.ReadStream(t.Context(), s.id, after, 3)) }
		last := read(Ref{})[2]
		wantTexts(t, "after a ref", read(last.Ref()), "d e f")
		wantTexts(t, "after another message in that place", read(NewRef(uint64(last.Place), randomID())), "a b c")
		wantTexts(t, "after a place that is yet to come", read(NewRef(1<<40, randomID())), "a b c")
		testkit.Must(0, p.Delete(t.Context(), last.Ref()))
		wantTexts(t, "after a deleted message", read(last.Ref()), "d e f")
		testkit.Must(0, p.DeleteStream(t.Context(), s.id, true))
		wantTexts(t, "with its messages kept", read(Ref{}), "a b d")
		testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
		wantTexts(t, "once it is deleted", p.step("desk", Step{}), "other")
	})
}

func FuzzRefsAndConsumers(f *testing.F) {
	f.Add("12-0123456Ab")
	f.Add(string(encode(&consumerRecord{runs[Place]{{1, 5}}, []byte("desk")})))
	f.Fuzz(func(t *testing.T, text string) {
		if ref, err := ParseRef(text); err == nil && (testkit.Must(ParseRef(ref.String())) != ref || !ref.Short().Names(ref.id)) {
			t.Errorf("%q became %v", text, ref)
		}
		if record, err := decode[consumerRecord]([]byte(text)); err == nil && text != "" && string(encode(&record)) != text {
			t.Errorf("%q became %+v", text, record)
		}
	})
}

func TestAConsumerOfSeveralShardsMayLeaveMessagesForLater(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(2), roomy)
	p.send(sourceIn(0, 1), repeated(2*maxRuns, "hello")...)
	page := p.step("desk", Step{})
	for i := len(page) - 1; i > 0; i -= 10 {
		page = slices.Delete(page, i, i+1)
	}
	for len(page) > 0 {
		page = p.step("desk", Step{Ack: ackOf(page...)})
		if runs := len(p.runsOf("desk")); runs > MaxPage/10+1 {
			t.Fatalf("its row has %d runs", runs)
		}
	}
}

func TestAConsumerAtItsLimitOfGapsCanAcknowledgeTheOldest(t *testing.T) {
	t.Parallel()
	p := start(t, openFolder(t.TempDir()), roomy)
	p.send(newSource(1), repeated(MaxPage+2*maxRuns, "hello")...)
	var alternate []Ref
	for pair := range slices.Chunk(p.consume("all")[MaxPage:], 2) {
		alternate = append(alternate, pair[1].Ref())
	}
	for part := range slices.Chunk(alternate, MaxPage) {
		p.step("desk", Step{Ack: part, Limit: 1})
	}
	if rest := p.consume("desk"); len(rest) != MaxPage+maxRuns {
		t.Errorf("it got %d messages", len(rest))
	}
}
