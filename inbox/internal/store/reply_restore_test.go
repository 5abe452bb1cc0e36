package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// comeBack opens a source's own connection, and takes the steps after a loss if it is told of one.
func (p process) comeBack(s *source) (lost bool) {
	hello := s.batch()
	hello.First, hello.Recent = true, &message.Recent{}
	outcome := p.show(s, hello)
	if outcome.Refusal == message.ErrLost {
		s.marks, s.Had, s.replay = message.SetOf(outcome.Remains.Mark), message.Had{}, outcome.Remains.Replies
		return !p.comeBack(s)
	} else if outcome.Refusal != 0 {
		p.t.Fatalf("a hello got %v", outcome.Refusal)
	}
	return false
}

// download confirms all of a file of one chunk.
func (p process) download(s *source, file message.Position) Outcome { return p.fetched(s, file, 1) }

// fetched says how many chunks of a file a source has. After a recall it dials again with only the zero mark.
func (p process) fetched(s *source, file message.Position, chunks uint64) Outcome {
	batch := Batch{Stream: s.id, Download: file, Had: message.Had{Kept: chunks}}
	outcome := p.show(s, batch)
	if outcome.Refusal == message.ErrRecall {
		if outcome = testkit.Must(p.Append(p.t.Context(), batch)); outcome.Checked {
			s.marks = s.marks.Replace("", outcome.Mark)
		}
	}
	return outcome
}

func (p process) post(d Draft) Ref { return testkit.Must(p.Reply(p.t.Context(), d)) }

func (p process) postFile(d Draft, content string) Ref {
	return testkit.Must(p.ReplyFile(p.t.Context(), d, "plan.txt", int64(len(content)), strings.NewReader(content)))
}

func (p process) summary() Summary {
	return testkit.Must(p.Streams(p.t.Context(), message.StreamID{}, 1))[0]
}

// answerable returns a store that a source has connected to.
func answerable(t *testing.T) (process, *memory, *source) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	return p, db, s
}

// outlineOf gives each reply's number, with a minus if it is withdrawn.
func outlineOf(replies []Reply) (numbers []int) {
	for _, reply := range replies {
		if numbers = append(numbers, int(reply.Number)); reply.Withdrawn {
			numbers[len(numbers)-1] *= -1
		}
	}
	return numbers
}

func TestALostRepliesNumberNamesNoOtherReply(t *testing.T) {
	for databases := 1; databases <= 2; databases++ {
		dbs, ann, bob := memories(databases), sourceIn(0, 1), sourceIn(databases-1, 2)
		p, db := startOn(t, dbs, roomy), dbs[0].(*memory)
		p.send(ann)
		p.send(bob)
		backup := db.copy()
		lost := p.postFile(Draft{Stream: ann.id, Key: "rules"}, "for all")
		db.restore(backup)
		private := p.postFile(Draft{Stream: ann.id, Key: "private"}, "for Ann alone")

		one := Ref{Number: 1}
		for _, name := range []struct {
			ref  Ref
			key  string
			want error
		}{
			{lost, "", ErrNotFound}, {lost.Short(), "", ErrNotFound}, {one, "rules", ErrNotFound}, {lost, "private", ErrNotFound},
			{private, "rules", ErrNotFound}, {Ref{}, "unused", ErrNotFound}, {one, "", ErrInvalid},
		} {
			_, forwarding := p.Reply(t.Context(), Draft{Stream: bob.id, File: &FileRef{Stream: ann.id, Ref: name.ref, Key: name.key}})
			if withdrawing := p.Withdraw(t.Context(), ann.id, name.ref, name.key); !errors.Is(forwarding, name.want) || !errors.Is(withdrawing, name.want) {
				t.Errorf("%v with the key %q was forwarded with %v, and withdrawn with %v", name.ref, name.key, forwarding, withdrawing)
			}
		}
		p.post(Draft{Stream: bob.id, File: &FileRef{Stream: ann.id, Ref: private.Short()}})
		p.post(Draft{Stream: bob.id, File: &FileRef{Stream: ann.id, Ref: one, Key: "private"}})
		testkit.Must(0, errors.Join(p.Withdraw(t.Context(), ann.id, private.Short(), ""), p.Withdraw(t.Context(), ann.id, one, "private")))
		if got := p.take(bob); len(got) != 2 || string(got[1].Body) != "for Ann alone" || !p.replyNumbered(ann, 1).Withdrawn {
			t.Errorf("by its own names, the reply was forwarded as %+v, and is now %+v", got, p.replyNumbered(ann, 1))
		}
	}
}

func TestAReplyThatIsPostedAgainKeepsItsID(t *testing.T) {
	s, other := newSource(1), newSource(2)
	idsIn := func(sealKey byte, before int) (ids []MessageID) {
		store := start(t, newMemory(), roomy) // which has a secret of its own
		store.shards[0].seals = newNames([32]byte{31: sealKey})
		store.send(newSource(1))
		store.send(newSource(2))
		for range before {
			store.post(Draft{Stream: s.id})
			store.attach(newSource(3), randomID(), []byte("another"))
		}
		store.attach(newSource(2), message.AttachmentID{1}, []byte("gate A"))
		attachment := testkit.Must(store.ReadStream(t.Context(), other.id, Ref{}, 1))[0]
		for _, ref := range []Ref{
			store.post(Draft{Stream: s.id, Key: "a", Body: []byte("gate A")}),
			store.post(Draft{Stream: s.id, Key: "a\x00", Body: []byte("gate A")}),
			store.post(Draft{Stream: other.id, Key: "a", Body: []byte("gate A")}),
			store.postFile(Draft{Stream: s.id, Key: "b"}, "gate A"),
			store.post(Draft{Stream: s.id, Key: "c", File: &FileRef{Ref: attachment.Ref()}}),
			store.post(Draft{Stream: s.id, Key: "edited", Body: fmt.Append(nil, before)}),
			store.post(Draft{Stream: s.id, Body: []byte("no key")}),
		} {
			ids = append(ids, ref.id)
		}
		return ids
	}
	first, again, elsewhere := idsIn(1, 0), idsIn(1, 2), idsIn(2, 0)
	distinct := map[MessageID]bool{}
	for _, id := range slices.Concat(first, again[5:], elsewhere) {
		distinct[id] = true
	}
	if !slices.Equal(first[:5], again[:5]) || len(distinct) != 2*len(first)+2 {
		t.Errorf("the IDs were %v, then %v, and under another store.key %v", first, again, elsewhere)
	}
}

func TestAReplayHasOnlyTheRepliesThatAreHeldAndUntaken(t *testing.T) {
	p, db, s := answerable(t)
	const filler = 2 * arrivalsPage
	p.postFile(Draft{Stream: s.id}, "1 waits")
	p.postFile(Draft{Stream: s.id}, "2 is fetched")
	p.ReplyAll(t.Context(), slices.Repeat([]Draft{{Stream: s.id}}, filler))
	p.postFile(Draft{Stream: s.id}, "waits too")
	for number := uint64(100); number < 200; number++ {
		testkit.Must(0, p.withdraw(s, number))
	}
	got := p.pending(s, math.MaxInt)
	s.Taken, s.Kept = got[len(got)-1].Position, uint64(len(got))
	p.download(s, got[1].Position)
	p.send(s)
	p.ReplyAll(t.Context(), slices.Repeat([]Draft{{Stream: s.id}}, 3))
	testkit.Must(0, errors.Join(p.withdraw(s, filler+4), p.withdraw(s, filler+6)))
	backup := db.copy()
	p.post(Draft{Stream: s.id})
	p.take(s)
	db.restore(backup)

	if _, _, err := p.Pending(t.Context(), s.id, s.marks, 0, 0, 1); !errors.Is(err, message.ErrRecall) || !p.comeBack(s) {
		t.Fatalf("an open connection got %v after the restore, or the next was not told", err)
	}
	testkit.Must(0, p.Withdraw(t.Context(), s.id, p.post(Draft{Stream: s.id}), ""))
	p.post(Draft{Stream: s.id})
	want := []int{1, filler + 3, filler + 5, -(filler + 6), -(filler + 7), filler + 8}
	for limit := 1; limit <= len(want)+1; limit++ {
		if got := outlineOf(p.pending(s, limit)); !slices.Equal(got, want[:min(limit, len(want))]) {
			t.Errorf("a page of %d has %v", limit, got)
		}
	}
}

func TestAReplayEndsAtItsLastNumberEvenIfThatIsTaken(t *testing.T) {
	p, _, s := answerable(t)
	p.post(Draft{Stream: s.id, Body: []byte("gate A")})
	p.take(s)
	s.Had, s.replay = message.Had{}, 1
	if got := p.pending(s, 2); !slices.Equal(outlineOf(got), []int{-1}) || len(got[0].Body) > 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAReplyWhoseWithdrawalARestoreUndoesIsDeliveredBeforeItIsTaken(t *testing.T) {
	p, db, s := answerable(t)
	ref := p.post(Draft{Stream: s.id, Body: []byte("gate A")})
	backup := db.copy()
	testkit.Must(0, p.Withdraw(t.Context(), s.id, ref, ""))
	p.take(s)
	db.restore(backup)
	if lost := p.comeBack(s); !lost || p.replyNumbered(s, 1).Taken || p.summary().RepliesReceived != 0 {
		t.Fatalf("the source passed it as deleted, was told of a loss: %v, and the stream is %+v", lost, p.summary())
	}
	if got := p.take(s); string(got[0].Body) != "gate A" || !p.replyNumbered(s, 1).Taken {
		t.Errorf("the source then got %+v", got)
	}
}

func TestADownloadFindsAFileThatWasPostedAgainUnderAnotherNumber(t *testing.T) {
	p, db, s := answerable(t)
	backup, draft := db.copy(), Draft{Stream: s.id, Key: "plan", Erase: true}
	p.postFile(draft, "gate A")
	file := p.pending(s, 1)[0].Position
	db.restore(backup)
	p.postFile(Draft{Stream: s.id, Key: "other"}, "gate B")
	if _, err := p.Piece(t.Context(), s.id, file, 0); !errors.Is(err, ErrNotFound) || p.download(s, file).Refusal != message.ErrLost {
		t.Errorf("while the file is lost, its content gave %v, and its download %v", err, p.download(s, file).Refusal)
	}
	p.postFile(draft, "gate A")
	if piece, err := p.Piece(t.Context(), s.id, file, 0); string(piece) != "gate A" || p.download(s, file).Refusal != 0 {
		t.Fatalf("once it is back, its content gave %q, %v", piece, err)
	}
	if again := p.download(s, file); again.Refusal != message.ErrRemoved || again.Held != file || p.replyNumbered(s, 1).Taken || !p.replyNumbered(s, 2).Taken {
		t.Errorf("a repeat of the download gave %+v, and the stream is %+v", again, p.summary())
	}
	other := p.replyNumbered(s, 1).Position
	testkit.Must(0, p.withdraw(s, 1))
	if rows, _ := db.size(tableFileReply); rows != 0 || p.download(s, other).Held == other {
		t.Errorf("the index has %d rows left, or a file that was never fetched is called taken", rows)
	}
}

// replyHistory is one stream's replies, through restores and crashes, beside what really happened.
type replyHistory struct {
	process
	*rand.Rand
	db      *memory
	backups []map[string][]byte
	app
	disk     app
	refs     []Ref
	everHad  map[MessageID]bool // a text, or all of a file
	restores int
}

// app is what a source stores in one step.
type app struct {
	source
	files []Reply // that it has been offered, and has yet to download
}

func (h *replyHistory) held() (replies []Reply) {
	replies, _ = h.Replies(h.t.Context(), h.id, 0, math.MaxInt) // a store that starts empty lacks the stream
	return replies
}

func (h *replyHistory) postAny() {
	choice := h.IntN(12)
	d := Draft{Stream: h.id, Key: []string{"", fmt.Sprint(choice)}[min(1, choice)], Erase: h.IntN(3) == 0}
	content := fmt.Sprint(h.IntN(2))
	var ref Ref
	var err error
	if choice%3 == 0 {
		ref, err = h.ReplyFile(h.t.Context(), d, "", 1, strings.NewReader(content))
	} else {
		d.Body = []byte(content)
		ref, err = h.Reply(h.t.Context(), d)
	}
	if err == nil {
		h.refs = append(h.refs, ref)
	} else if !errors.Is(err, ErrConflict) && !errors.Is(err, ErrNotFound) {
		h.t.Fatal(err)
	}
}

func (h *replyHistory) withdrawAny() {
	if len(h.refs) == 0 {
		return
	}
	ref, before := h.refs[h.IntN(len(h.refs))], h.held()
	err := h.Withdraw(h.t.Context(), h.id, ref.Short(), "")
	for i, reply := range h.held() {
		if meant := reply.Ref() == ref; reply.Withdrawn != (before[i].Withdrawn || meant) || meant && err != nil {
			h.t.Fatalf("withdrawing %v gave %v, and reply %v is then %+v", ref, err, reply.Ref(), reply)
		}
	}
}

// receive takes some replies on a connection that may have been open since before a restore.
func (h *replyHistory) receive(limit int) {
	replies, newest, err := h.Pending(h.t.Context(), h.id, h.marks, h.Taken.Number, h.replay, limit)
	if errors.Is(err, message.ErrRecall) && h.restores > 0 {
		return
	}
	h.marks = message.SetOf(testkit.Must(newest, err).Mark)
	for _, reply := range replies {
		h.Taken, h.Kept = reply.Position, reply.Number
		if reply.File {
			h.files = append(slices.Clip(h.files), reply)
		} else if !reply.Withdrawn {
			h.everHad[reply.ID] = true
		}
	}
}

// downloadNext gives a file up only if it is deleted. One that this copy of the store never had may yet come back.
func (h *replyHistory) downloadNext() {
	if len(h.files) == 0 {
		return
	}
	file := h.files[0]
	switch h.files = h.files[1:]; h.fetched(&h.source, file.Position, 0).Refusal {
	case 0:
		testkit.Must(h.Piece(h.t.Context(), h.id, file.Position, 0))
		h.everHad[file.ID] = true
		h.download(&h.source, file.Position)
	case message.ErrLost:
		h.files = append(slices.Clip(h.files), file)
	}
}

func (h *replyHistory) step() {
	switch choice := h.IntN(20); {
	case choice < 5:
		h.postAny()
	case choice < 7:
		h.withdrawAny()
	case choice < 10:
		h.receive(1 + h.IntN(3))
	case choice < 12:
		h.downloadNext()
	case choice < 14:
		h.comeBack(&h.source)
	case choice < 15:
		h.send(&h.source)
	case choice < 16:
		h.disk = h.app
	case choice < 17:
		h.app = h.disk
	case choice < 19:
		h.backups = append(h.backups, h.db.copy())
	default:
		h.db.restore(h.backups[h.IntN(len(h.backups))])
		h.restores++
	}
}

// check fails if a reply is called taken that the source never had.
func (h *replyHistory) check(since uint64) {
	var taken uint64
	replies := h.held()
	for _, reply := range replies {
		if reply.Taken && reply.Number > since && !h.everHad[reply.ID] {
			h.t.Fatalf("%+v is called taken", reply)
		} else if reply.Taken {
			taken++
		}
	}
	if len(replies) > 0 && h.summary().RepliesReceived != taken {
		h.t.Fatalf("%d replies are taken, and the stream is %+v", taken, h.summary())
	}
}

func TestAReplyIsTakenOnlyIfItsSourceHadItAndAnyOtherIsDelivered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, db, s := answerable(t)
			h := &replyHistory{process: p, Rand: rand.New(rand.NewPCG(seed, 0)), db: db, everHad: map[MessageID]bool{}}
			var since uint64
			if seed%20 == 0 { // so that the history spans two pages
				since = arrivalsPage - 3
				p.ReplyAll(t.Context(), slices.Repeat([]Draft{{Stream: s.id, Erase: true}}, int(since)))
				p.take(s)
			}
			h.source, h.disk.source, h.backups = *s, *s, append(h.backups, db.copy())
			for range 100 {
				h.step()
				h.check(since)
			}
			h.comeBack(&h.source)
			h.receive(math.MaxInt)
			for range len(h.files) {
				h.downloadNext()
			}
			h.comeBack(&h.source)
			h.check(since)
			for _, reply := range h.held() {
				if !reply.Withdrawn && !reply.Taken {
					t.Errorf("%+v still waits", reply)
				}
			}
		})
	}
}
