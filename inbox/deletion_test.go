package inbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

func testAReplyIsTakenOnlyOnceKept(t *testing.T, r *rig) {
	source := r.source()
	check(r.send(source, "ask"))
	id, beforeCrash := source.State().ID(), stored(source)
	for _, text := range []string{"first", "second"} {
		must(r.Reply(r.ctx, id, []byte(text), ""))
		must(source.Receive(r.ctx))
	}
	check(r.send(source, "so the inbox has heard all that it will"))
	check(source.Close())
	check(r.DeleteStream(r.ctx, id))

	source = r.resume(beforeCrash)
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != "first" || r.summary(id).RepliesTaken != 0 {
		t.Fatalf("after a crash, got %+v", reply)
	}
	source.Keep(2) // which it has yet to receive
	check(source.Flush(r.ctx))
	if taken := r.summary(id).RepliesTaken; taken != 1 {
		t.Fatalf("%d replies count as taken", taken)
	}

	// An application that never calls Keep shows what it has stored by resuming from it.
	must(source.Receive(r.ctx))
	check(source.Close())
	must(r.resume(stored(source)).Welcome(r.ctx))
	r.wantEmpty()
}

func testRepliesCountAgainstTheLimits(t *testing.T, r *rig) {
	first, second := r.source(), r.source()
	fill := func(source *message.Stream) (count int, err error) {
		must(source.Welcome(r.ctx))
		for ; err == nil && count < 30; count++ {
			_, err = r.Reply(r.ctx, source.State().ID(), noise(1_000_000), "")
		}
		return count - 1, err
	}
	count, err := fill(first)
	r.wantError(err, ErrQuota)
	more, err := fill(second)
	r.wantError(err, ErrFull)
	if count != 3 || more != 1 { // a second would take the space that is kept for chat
		t.Errorf("%d and %d replies fitted", count, more)
	}
	check(r.Withdraw(r.ctx, first.State().ID(), must(r.Replies(r.ctx, first.State().ID(), 0, 1))[0].Ref))
	must(r.Reply(r.ctx, second.State().ID(), noise(1_000_000), ""))
}

func testDeletionsReachReplies(t *testing.T, r *rig) {
	source := r.source()
	check(errors.Join(r.send(source, "ask"), source.Close()))
	id := source.State().ID()
	for _, body := range [][]byte{[]byte("to the wrong source"), noise(100_000), []byte("unread")} {
		must(r.Reply(r.ctx, id, body, ""))
	}
	check(r.Withdraw(r.ctx, id, must(r.Replies(r.ctx, id, 0, 1))[0].Ref))
	source = r.resume(source.State())
	if reply := must(source.Receive(r.ctx)); !reply.Withdrawn || len(reply.Body) > 0 {
		t.Fatalf("got %+v", reply)
	}
	source.Keep(must(source.Receive(r.ctx)).Number)
	check(r.send(source, "ask again"))

	wantHeld := func(want ...uint64) {
		t.Helper()
		var held []uint64
		for _, reply := range must(r.Replies(r.ctx, id, 0, 0)) {
			if len(reply.Body) > 0 {
				held = append(held, reply.Number)
			}
		}
		if !slices.Equal(held, want) {
			t.Fatalf("the inbox holds replies %v, want %v", held, want)
		}
	}
	wantHeld(2, 3)
	check(r.DeleteAllButMessages(r.ctx, id))
	must(r.Reply(r.ctx, id, []byte("after the deletion"), ""))
	wantHeld(3, 4)
	must(source.Receive(r.ctx))
	source.Keep(must(source.Receive(r.ctx)).Number)
	check(source.Flush(r.ctx))
	wantHeld(4)
	r.wantTexts("ask", "ask again")
	check(r.DeleteStream(r.ctx, id))
	r.wantEmpty()
}

// Two sources do as many things, of other sizes and on other days. Once those are deleted,
// their rows differ only in what is random.
func testNothingLeftDatesASource(t *testing.T, r *rig) {
	const period = 91 * day
	// Until 2039, a count of 1 that random bytes follow can pass for a time. In this year only a 7 could, and no count is as high.
	r.pass(time.Until(time.Date(2230, 1, 1, 0, 0, 0, 0, time.UTC)).Truncate(period))
	r.pass(period - (time.Duration(time.Now().UnixNano())+message.Lifetime)%period + day)
	var shapes [2][]int
	for i, size := range []int{54_321, 3_456_789} {
		source := r.source()
		id := source.State().ID()
		check(r.send(source, "first")) // whose random mark follows zeros, and so can pass for a size
		hasSize := func(row kv.Pair) bool {
			return bytes.Contains(row.Value, binary.BigEndian.AppendUint64(nil, uint64(size)))
		}
		for slices.ContainsFunc(r.rows(), hasSize) {
			size++
		}
		check(r.send(source, string(noise(size))))
		check(source.Attach(r.ctx, file("a.pdf", noise(size), "")))
		r.interrupt(source, file("b.pdf", noise(6<<20+size), ""))
		must(r.Reply(r.ctx, id, noise(size), "key"))
		source.Keep(must(source.Receive(r.ctx)).Number)
		check(errors.Join(source.Flush(r.ctx), source.Close()))
		saved := r.all()[0].Time
		check(r.DeleteStream(r.ctx, id))
		r.pass(20 * day)

		for _, row := range r.rows() {
			if bytes.Contains(row.Key, id[:]) {
				shapes[i] = append(shapes[i], len(row.Key), len(row.Value))
			}
			wantNoTrace(t, row, saved, size)
		}
	}
	streams := must(r.Streams(r.ctx, StreamID{}, 0))
	streams[0].ID = streams[1].ID
	if !slices.Equal(shapes[0], shapes[1]) || streams[0] != streams[1] || !streams[0].Active.IsZero() {
		t.Errorf("rows of lengths %v are left, for %+v", shapes, streams)
	}

	// The time of a message goes with it, while an older one stays.
	source := r.source()
	check(r.send(source, "older"))
	r.pass(day)
	check(r.send(source, "newer"))
	check(r.Delete(r.ctx, r.all()[1].Ref))
	if active := r.summary(source.State().ID()).Active; active != r.all()[0].Time {
		t.Errorf("the stream was last active at %v", active)
	}
}

func wantNoTrace(t *testing.T, row kv.Pair, saved time.Time, size int) {
	t.Helper()
	for content := slices.Concat(row.Key, row.Value); len(content) >= 8; content = content[1:] {
		number := int64(binary.BigEndian.Uint64(content))
		isStamp := number&(1<<44-1) == saved.UnixMilli() // whose other bits are the length of its step
		if number == int64(size) || isStamp || time.UnixMilli(number).Sub(saved).Abs() < time.Hour {
			t.Errorf("a row of table %c holds %d", row.Key[0], number)
		}
	}
}

// Pebble's manifest lists the first and last key of every table that it has written, with its time and size.
func TestNoFileOfTheStoreDatesOrSizesWhatWasDeleted(t *testing.T) {
	t.Run("from the log", func(t *testing.T) { testNoFileKeepsADeletedKey(t, false) })
	t.Run("from tables", func(t *testing.T) { testNoFileKeepsADeletedKey(t, true) })
}

func testNoFileKeepsADeletedKey(t *testing.T, inTables bool) {
	dir := t.TempDir()
	r := newRig(t, func() (kv.DB, error) {
		return embedded.Open(roomy{vfs.Default, 1 << 40}, dir, embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	}, Config{})
	source := r.source()
	id := source.State().ID()
	const size = 53*message.ChunkSize - 1000
	check(source.Attach(r.ctx, file("minutes.pdf", noise(size), "")))
	must(r.Reply(r.ctx, id, []byte("thank you"), ""))
	source.Keep(must(source.Receive(r.ctx)).Number)
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	if inTables {
		check(r.db.Reclaim(r.ctx))
	}
	saved, gone := r.all()[0].Time, map[string]bool{}
	for _, row := range r.rows() {
		gone[string(row.Key)] = true
		wantNoTrace(t, kv.Pair{Key: row.Key}, saved, size)
		if bytes.Contains(row.Key, id[:]) && len(row.Key) != 1+len(id) {
			t.Errorf("a key of table %c names the stream", row.Key[0])
		}
	}
	check(r.DeleteStream(r.ctx, id))
	r.pass(day)
	r.wantEmpty()
	for _, row := range r.rows() {
		delete(gone, string(row.Key))
	}
	check(r.Close())

	if len(gone) < 53 {
		t.Fatalf("only %d rows were deleted", len(gone))
	}
	for _, entry := range must(os.ReadDir(dir)) {
		content := must(os.ReadFile(filepath.Join(dir, entry.Name())))
		for key := range gone {
			if bytes.Contains(content, []byte(key)) {
				t.Errorf("%s holds a deleted key of table %c", entry.Name(), key[0])
			}
		}
	}
}
