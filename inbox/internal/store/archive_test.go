package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestNoKeyIsTakenTwiceHoweverOld(t *testing.T) {
	t.Parallel()
	p, db, s := answerable(t)
	random, taken := rand.New(rand.NewPCG(1, 0)), map[string]Ref{}
	for range 12 {
		drafts := make([]Draft, 1500)
		for i := range drafts {
			drafts[i] = Draft{Stream: s.id, Key: fmt.Sprint(random.IntN(3 * rememberedKeys)), Erase: true}
		}
		for i, result := range p.ReplyAll(t.Context(), drafts) {
			if earlier, repeats := taken[drafts[i].Key]; result.Err != nil || repeats && result.Ref != earlier {
				t.Fatalf("key %s gave %v, and before that %v", drafts[i].Key, result, earlier)
			}
			taken[drafts[i].Key] = result.Ref
		}
		p.take(s)
	}
	if got := p.summary(); got.Replies != uint64(len(taken)) || got.Replies < 2*rememberedKeys || got.KeysForgotten != 0 {
		t.Errorf("%d keys have left %+v", len(taken), got)
	}
	p.trimAll()
	_, all := db.size()
	if _, archive := db.size(tableArchive); archive > int64(40*(len(taken)-rememberedKeys)) || all-archive > 800_000 || p.status().Remembered < all {
		t.Errorf("%d keys take %d bytes, %d of them in the archive, and the status is %+v", len(taken), all, archive, p.status())
	}
	p.pass(2 * message.Lifetime)
	if rows, _ := db.size(tableArchive); rows != 0 || p.status().Bytes != rowCost {
		t.Errorf("in the end %d rows are left, and the status is %+v", rows, p.status())
	}
}

func TestAStreamsFirstKeyAndFileAreRecognisedAfterAnyNumberOfOthers(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.outliveFirstKeyAndFile(s)
	if number, err := p.reply(s, nil, "0"); number != 1 || testkit.Must(p.NumberOfKey(t.Context(), s.id, "0")) != 1 {
		t.Errorf("the first key gave reply %d, %v", number, err)
	} else if _, err := p.reply(s, []byte("other"), "0"); !errors.Is(err, ErrConflict) {
		t.Errorf("other content under it gave %v", err)
	}
	if outcome := p.attach(s, message.AttachmentID{1}, []byte("x")); outcome.File != 1 || len(p.entries()) > 0 {
		t.Errorf("the first file gave %+v, and %d are held", outcome, len(p.entries()))
	}
	other := uploadOf(message.AttachmentID{1}, []byte("y"))
	other.Ends = true
	p.want("another file under its key", p.show(s, other).Refusal, message.ErrForked)
	unknown := uploadOf(randomID(), []byte("x"))
	unknown.Stream, unknown.Age = s.id, message.Age{}
	p.want("an old hello's file, which an earlier release may have forgotten", testkit.Must(p.Append(t.Context(), unknown)).Refusal, message.ErrStale)
}

func TestAnOldFileThatIsHeldIsSavedAgainOnlyIfItIsDamaged(t *testing.T) {
	t.Parallel()
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	const count = remembered + 2*trailPage
	p.attach(s, message.AttachmentID{1}, []byte("x"))
	first := p.entries()[0]
	for range count {
		p.attach(s, randomID(), []byte("x"))
	}
	if p.attach(s, message.AttachmentID{1}, []byte("x")); len(p.entries()) != 1+count {
		t.Fatal("a sound file has arrived twice")
	}
	delete(db.rows, string(pieceKey(first.parts, 0)))
	if p.attach(s, message.AttachmentID{1}, []byte("x")); p.entries()[count].ID != first.ID {
		t.Error("a damaged file was not replaced")
	}
	p.trimAll()
	p.pass(2 * message.Lifetime)
	if rows, _ := db.size(tableArchive, tableClosed); rows != 0 || p.status().Bytes != rowCost {
		t.Errorf("in the end %d rows are left, and the status is %+v", rows, p.status())
	}
}

func TestAnOldFileThatWasRepeatedIsNotCalledLost(t *testing.T) {
	t.Parallel()
	p, s := start(t, newMemory(), roomy), newSource(1)
	first := message.Item{Kind: message.ItemFile, Print: p.attach(s, message.AttachmentID{1}, []byte("x")).Print}
	for range remembered + 2*trailPage {
		p.attach(s, randomID(), []byte("x"))
	}
	for _, state := range []string{"held", "deleted"} {
		hello := Batch{Stream: s.id, Shown: message.SetOf(message.Mark{Count: 1 << 20}), Recent: &message.Recent{Items: []message.Item{first}}}
		if !testkit.Must(p.Append(t.Context(), hello)).Remains.Has[0] {
			t.Errorf("a file that is %s is called lost", state)
		}
		p.trimAll()
	}
}
