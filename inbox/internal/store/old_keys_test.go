package store

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAKeyOfFormat3OutlastsItsReplyAsAnOutline(t *testing.T) {
	s, long := newSource(1), strings.Repeat("x", InlineSize+1)
	text := func(body string) func(process) (uint64, error) {
		return func(p process) (uint64, error) { return p.Reply(t.Context(), s.id, []byte(body), "key") }
	}
	file := func(content string) func(process) (uint64, error) {
		return func(p process) (uint64, error) { return p.replyFile(s, content, "key") }
	}
	posts := []func(process) (uint64, error){text("gate A"), text("gate B"), text(""), text(long), text(long + "x"), file("gate A"), file(""), file(long)}
	for first := range posts {
		db, key := oldStoreWithAKey(t, s, posts[first])
		p := start(t, db, roomy)
		for range 2 {
			testkit.Must(0, p.WithdrawKeyed(t.Context(), s.id, 1, "key"))
		}
		for second, post := range posts {
			if number, err := post(p); second == first && number != 1 || second != first && !errors.Is(err, ErrConflict) {
				t.Errorf("post %d after post %d gave %d, %v", second, first, number, err)
			}
		}
		for k, value := range db.copy() {
			if strings.Contains(k+string(value), string(key[:])) {
				t.Errorf("table %c holds what the outline is keyed with", k[0])
			}
		}
		p.pass(2 * message.Lifetime)
		if rows, _ := db.size(tableKey); rows != 0 {
			t.Error("an outline has outlasted its stream")
		}
	}
}

// oldStoreWithAKey returns a store of format 3 that holds one reply, and the digest of its key.
func oldStoreWithAKey(t *testing.T, s *source, post func(process) (uint64, error)) (_ *memory, digest [16]byte) {
	db := newMemory()
	p := start(t, db, roomy)
	p.send(s)
	testkit.Must(post(p))
	testkit.Must(0, p.of(s.id).update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		record, _ := t.reply(stream, 1)
		digest, record.KeyPlace, record.Origin, stream.Keys = record.Key, 0, origin{}, trail{}
		t.save(replyKey(stream.alias, 1), &record)
		t.replies(stream).set(1, len(record.Tag), digest)
		stream.Inherited = 1
		return nil
	}))
	return asFormat3(db), digest
}

func TestARepeatThatCannotBeComparedIsLogged(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	testkit.Must(0, p.Withdraw(t.Context(), s.id, testkit.Must(p.Reply(t.Context(), s.id, []byte("gate A"), "key"))))
	var log strings.Builder
	store := testkit.Must(Open(t.Context(), []kv.DB{asFormat3(db)}, Options{Limits: roomy, Clocks: SystemClocks(), Logger: slog.New(slog.NewTextHandler(&log, nil))}))
	number, err := store.Reply(t.Context(), s.id, []byte("gate A"), "key")
	if testkit.Must(0, store.Close()); number != 1 || !strings.Contains(log.String(), "taken for a repeat") {
		t.Errorf("a repeat gave %d, %v, and the log has %q", number, err, log.String())
	}
}

func TestAKeyOfFormat3IsComparedWithAFileInAnyDatabase(t *testing.T) {
	for _, databases := range []int{1, 2} {
		dbs, sender, s := memories(databases), sourceIn(databases-1, 100), sourceIn(0, 1)
		p := startOn(t, dbs, roomy)
		p.send(s)
		p.attach(sender, randomID(), []byte("gate A"))
		p.attach(sender, randomID(), []byte("gate B"))
		attachments := testkit.Must(p.Read(t.Context(), 0, 2))
		forward := func(entry Entry) Result {
			return p.ReplyAll(t.Context(), []Draft{{Stream: s.id, Key: "key", File: &FileRef{Name: "plan.txt", Cursor: entry.Cursor}}})[0]
		}
		testkit.Must(0, forward(attachments[0]).Err)

		var old []kv.DB
		for _, db := range dbs {
			old = append(old, asFormat3(db.(*memory)))
		}
		p = startOn(t, old, roomy)
		if repeat, other := forward(attachments[0]), forward(attachments[1]); repeat != (Result{Number: 1}) || !errors.Is(other.Err, ErrConflict) {
			t.Errorf("with %d databases, a repeat gave %v, and another file %v", databases, repeat, other)
		}
		testkit.Must(0, p.Delete(t.Context(), attachments[0].Cursor))
		if repeat := forward(attachments[0]); repeat != (Result{Number: 1}) {
			t.Errorf("with %d databases, a repeat of a file that has been deleted gave %v", databases, repeat)
		}
	}
}

func TestAReplyThatAnEarlierReleaseDeletedUnreadIsNeverTaken(t *testing.T) {
	for _, format := range []uint8{1, 2, 3} {
		s := newSource(1)
		p := start(t, oldStoreWithAWithdrawal(t, format, s), roomy)
		p.take(s)
		replies := testkit.Must(p.Replies(t.Context(), s.id, 0, 2))
		summary := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0]
		if replies[0].Taken || !replies[1].Taken || summary.RepliesReceived != 1 {
			t.Errorf("from format %d, the replies are %+v, and the stream is %+v", format, replies, summary)
		}
	}
}

// oldStoreWithAWithdrawal returns a store in which a source has taken neither of two replies, and the first is deleted.
func oldStoreWithAWithdrawal(t *testing.T, format uint8, s *source) *memory {
	db, expiry, last := newMemory(), message.DayOf(SystemClocks().Now())+100, message.Position{Number: 2, Hash: message.Hash{2}}
	put := func(k key, record any) { db.rows[string(k)] = message.Encode(nil, record) }
	switch format {
	case 1:
		put(in('C').id(s.id), streamRecordV1{Expiry: expiry, LastReply: last})
		put(in('H').id(s.id).number(1), replyRecordV1{Tag: message.Hash{1}, Withdrawn: true})
		put(in('H').id(s.id).number(2), replyRecordV1{Tag: last.Hash})
	case 2:
		put(in('N').id(s.id), streamRecordV2{Expiry: expiry, LastReply: last})
		put(in('P').id(s.id).number(1), replyRecordV2{Tag: message.Hash{1}, Withdrawn: true})
		put(in('P').id(s.id).number(2), replyRecordV2{Tag: last.Hash})
	default:
		p := start(t, db, roomy)
		p.send(s)
		p.ReplyAll(t.Context(), []Draft{{Stream: s.id}, {Stream: s.id}})
		testkit.Must(0, p.Withdraw(t.Context(), s.id, 1))
		return asFormat3(db)
	}
	put(in(tableHeader), headerV2{Version: format})
	return db
}
