package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// oldStoreWithAKey returns a store of format 3 that has had one reply, and the digest of its key.
func oldStoreWithAKey(t *testing.T, post func(process, *source) (uint64, error)) (_ *memory, _ *source, digest [16]byte) {
	p, db, s := answerable(t)
	testkit.Must(post(p, s))
	testkit.Must(0, p.shardOf(s.id).update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		record, _ := t.reply(stream, 1)
		digest, record.KeyNumber, record.Origin, stream.Keys = record.Key, 0, origin{}, trail{}
		t.save(replyKey(stream.alias, 1), &record)
		t.replies(stream).set(1, len(record.Tag), digest)
		stream.Inherited = 1
		return nil
	}))
	return asFormat3(db), s, digest
}

func postsText(body string) func(process, *source) (uint64, error) {
	return func(p process, s *source) (uint64, error) { return p.reply(s, []byte(body), "key") }
}

func postsFile(content string) func(process, *source) (uint64, error) {
	return func(p process, s *source) (uint64, error) { return p.replyFile(s, content, "key") }
}

func TestAKeyOfFormat3IsComparedWhileItsReplyIsHeldAndThenExpires(t *testing.T) {
	long := strings.Repeat("x", InlineSize+1)
	posts := []func(process, *source) (uint64, error){
		postsText("gate A"), postsText("gate B"), postsText(""), postsText(long + "A"), postsText(long + "B"), postsFile("gate A"), postsFile("gate B"), postsFile(""),
	}
	for first := range posts {
		db, s, _ := oldStoreWithAKey(t, posts[first])
		p := start(t, db, roomy)
		for second, post := range posts {
			if number, err := post(p, s); second == first && number != 1 || second != first && !errors.Is(err, ErrConflict) {
				t.Errorf("post %d after post %d gave %d, %v", second, first, number, err)
			}
		}
		for range 2 {
			testkit.Must(0, p.Withdraw(t.Context(), s.id, Ref{Number: 1}, "key"))
		}
		for second, post := range posts {
			if number, err := post(p, s); !errors.Is(err, ErrKeyExpired) {
				t.Errorf("post %d after post %d, which is deleted, gave %d, %v", second, first, number, err)
			}
		}
	}
}

// Format 3 kept nothing of a deleted reply's content. Formats 4 and 5 moved such a key's row.
func TestAKeyWhoseReplyAnEarlierReleaseDeletedSwallowsNothing(t *testing.T) {
	for _, outlined := range []bool{false, true} {
		db, s, digest := oldStoreWithAKey(t, postsText("gate A"))
		p := start(t, db, roomy)
		testkit.Must(0, p.withdraw(s, 1))
		testkit.Must(0, p.shardOf(s.id).update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
			if stream.Outlined = outlined; outlined {
				place := digestUnder(string(digest[:]), 'p', nil, nil)
				t.delete(idempotencyKey(digest))
				t.put(idempotencyKey(place), slices.Concat(keyBuilder(nil).number(1), slices.Repeat([]byte{7}, 48)))
				t.replies(stream).set(1, len(digest), place)
			}
			return nil
		}))
		if number, err := p.reply(s, []byte("gate B"), "key"); !errors.Is(err, ErrKeyExpired) {
			t.Errorf("other content under the key gave %d, %v", number, err)
		}
		p.pass(2 * message.Lifetime)
		if rows, _ := db.size(tableKey); rows != 0 {
			t.Error("the key has outlasted its stream")
		}
	}
}

func TestAStoreSaysThatItHasForgottenAKeyOfFormat3(t *testing.T) {
	db, s, _ := oldStoreWithAKey(t, postsText("gate A"))
	p := start(t, db, roomy)
	testkit.Must(0, p.withdraw(s, 1))
	for range remembered + trailPage {
		if _, err := postsText("gate A")(p, s); p.summary().KeysForgotten != 0 || !errors.Is(err, ErrKeyExpired) {
			t.Fatalf("the key gave %v, and the stream is %+v", err, p.summary())
		}
		p.post(Draft{Stream: s.id})
	}
	if forgotten := p.summary().KeysForgotten; forgotten != 1 {
		t.Errorf("%d keys count as forgotten", forgotten)
	}
}

// twoAttachments has a source send two files that differ only in their content.
func (p process) twoAttachments(sender *source) []Entry {
	p.attach(sender, randomID(), []byte("gate A"))
	p.attach(sender, randomID(), []byte("gate B"))
	return testkit.Must(p.ReadStream(p.t.Context(), sender.id, Ref{}, 2))
}

func (p process) forward(s *source, attachment Ref) (uint64, error) {
	ref, err := p.Reply(p.t.Context(), Draft{Stream: s.id, Key: "key", File: &FileRef{Name: "plan.txt", Ref: attachment}})
	return ref.Number, err
}

func TestAKeyOfFormat3IsComparedWithAFileInAnyDatabase(t *testing.T) {
	for _, databases := range []int{1, 2} {
		dbs, s := memories(databases), sourceIn(0, 1)
		p := startOn(t, dbs, roomy)
		p.send(s)
		attachments := p.twoAttachments(sourceIn(databases-1, 100))
		testkit.Must(p.forward(s, attachments[0].Ref()))

		var old []kv.DB
		for _, db := range dbs {
			old = append(old, asFormat3(db.(*memory)))
		}
		p = startOn(t, old, roomy)
		if _, err := p.forward(s, attachments[1].Ref()); !errors.Is(err, ErrConflict) || testkit.Must(p.forward(s, attachments[0].Ref())) != 1 {
			t.Errorf("with %d databases, another file gave %v, or a repeat was added", databases, err)
		}
		testkit.Must(0, p.Delete(t.Context(), attachments[1].Ref()))
		if number, err := p.forward(s, attachments[1].Ref()); !errors.Is(err, ErrKeyExpired) {
			t.Errorf("with %d databases, another file that has been deleted gave %d, %v", databases, number, err)
		}
	}
}

func TestAForwardOfFormat5IsStillRecognisedOnceItsFileIsDeleted(t *testing.T) {
	p, db, s := answerable(t)
	attachments := p.twoAttachments(s)
	testkit.Must(p.forward(s, attachments[0].Ref()))
	byPlace := digestUnder("key", 'r', keyBuilder(nil).number(uint64(attachments[0].Place)).id([16]byte{}).number(0), []byte("plan.txt"))
	rows := db.copy()
	for k, value := range rows {
		if k[0] == tableKey {
			rows[k] = slices.Concat(value[:24], byPlace[:], keyBuilder(nil).number(77)) // which ends with a field that is gone
		}
	}
	db.restore(rows)
	p.trimAll()
	if _, err := p.forward(s, attachments[1].Ref()); !errors.Is(err, ErrConflict) || testkit.Must(p.forward(s, attachments[0].Ref())) != 1 {
		t.Errorf("another file gave %v, or a repeat was added", err)
	}
}

func TestTheShortRefsOfRepliesFromBeforeFormat6DifferWithinASeries(t *testing.T) {
	db, s := newMemory(), newSource(1)
	tags := []message.Hash{{0: 7, 8: 1}, {0: 7, 8: 2}}
	db.rows[string(in(tableHeader))] = message.Encode(nil, headerV2{Version: 2})
	db.rows[string(in('N').id(s.id))] = message.Encode(nil, streamRecordV2{Expiry: message.DayOf(SystemClocks().Now()) + 100, LastReply: message.Position{Number: 2, Hash: tags[1]}})
	for i, tag := range tags {
		db.rows[string(in('P').id(s.id).number(uint64(i+1)))] = message.Encode(nil, replyRecordV2{Tag: tag})
	}
	p := start(t, db, roomy)
	added, first := p.post(Draft{Stream: s.id}), p.replyNumbered(s, 1)
	if first.ID != MessageID(tags[0]) {
		t.Errorf("the service has the ID %v, and the source %x", first.ID, tags[0])
	}
	mistyped := first.Ref().Short()
	mistyped.Number = 2
	if err := p.Withdraw(t.Context(), s.id, mistyped, ""); !errors.Is(err, ErrNotFound) || first.Hash != tags[0] || p.replyNumbered(s, 3).Hash != message.Hash(added.id) {
		t.Errorf("the first's ID under the second's number gave %v, or a source is sent other IDs", err)
	}
	testkit.Must(0, errors.Join(p.Withdraw(t.Context(), s.id, first.Ref().Short(), ""), p.Withdraw(t.Context(), s.id, added.Short(), "")))
}
