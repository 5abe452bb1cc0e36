package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func openFolder(dir string) kv.DB {
	return testkit.Must(embedded.Open(vfs.Default, dir, embedded.MaxMemory, slog.New(slog.DiscardHandler)))
}

// holders returns the files of a folder that hold some bytes.
func holders(dir string, text []byte) []string {
	return slices.DeleteFunc(testkit.Must(filepath.Glob(filepath.Join(dir, "*"))), func(path string) bool {
		content, _ := os.ReadFile(path) // it may have been rewritten meanwhile
		return !bytes.Contains(content, text)
	})
}

// damagedStore has a message of each of many streams, and one damaged block among the rows of a table.
func damagedStore(t *testing.T, table byte, limits Limits) (p process, dir string, sources []*source) {
	dir = t.TempDir()
	db := openFolder(dir)
	p = start(t, db, limits)
	for number := range 150 {
		sources = append(sources, newSource(number))
	}
	_ = together(len(sources), func(i int) error { p.send(sources[i], testkit.Random(100)); return nil })
	testkit.Must(0, db.Reclaim(t.Context()))
	rows := testkit.Must(db.Scan(t.Context(), in(table), in(table).end(), len(sources)))
	testkit.Must(0, p.Close())
	for _, row := range rows[len(rows)/2:] {
		// The files shorten what rows have in common, and so keep only a random part as it is.
		part := row.Key[len(row.Key)-8:]
		if table == tableLog {
			part = row.Value[len(row.Value)-8:]
		}
		for _, path := range holders(dir, part) {
			if content := testkit.Must(os.ReadFile(path)); filepath.Ext(path) == ".sst" {
				content[bytes.Index(content, part)] ^= 1
				testkit.Must(0, os.WriteFile(path, content, 0o600))
				return start(t, openFolder(dir), limits), dir, sources
			}
		}
	}
	t.Fatal("no table holds the rows")
	return
}

func TestDamageFailsOnlyItsOwnStreams(t *testing.T) {
	limits := roomy
	limits.Retention = time.Hour
	p, dir, sources := damagedStore(t, tableStream, limits)
	var drafts []Draft
	var whole []*source
	for _, s := range sources {
		drafts = append(drafts, Draft{Stream: s.id, Body: testkit.Random(40)})
		if _, err := p.ReadStream(t.Context(), s.id, Ref{}, 1); err == nil {
			whole = append(whole, s)
		}
	}
	if len(whole) == len(sources) || len(whole) < len(sources)/2 {
		t.Fatalf("%d streams are whole", len(whole))
	}
	results := p.ReplyAll(t.Context(), drafts)
	_ = together(len(sources), func(i int) error {
		_, err := p.Append(t.Context(), sources[i].batch([]byte("more")))
		if want := slices.Contains(whole, sources[i]); (err == nil) != want || (results[i].Err == nil) != want {
			t.Errorf("stream %d, whole: %t, got %v and %v", i, want, err, results[i].Err)
		}
		return nil
	})

	p.passed.Add(int64(2 * time.Hour))
	if _, err := p.Sweep(t.Context()); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("the sweep gave %v", err)
	}
	for _, s := range whole {
		if entries := testkit.Must(p.ReadStream(t.Context(), s.id, Ref{}, 1)); len(entries) > 0 {
			t.Fatal("a whole stream's message has outlasted the retention")
		}
	}
	for _, draft := range drafts {
		if found := holders(dir, draft.Body); len(found) > 0 {
			t.Fatalf("a deleted reply is still in %s", found)
		}
	}
}

func TestRetentionGoesOnPastADamagedBlockOfMessages(t *testing.T) {
	limits := roomy
	limits.Retention = time.Hour
	p, _, sources := damagedStore(t, tableLog, limits)
	later := newSource(len(sources))
	p.send(later, []byte("after the damage"))
	p.passed.Add(int64(2 * time.Hour))
	if _, err := p.Sweep(t.Context()); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("the sweep gave %v", err)
	}
	var served []string
	for i, s := range append(sources, later) {
		if entries, _ := p.ReadStream(t.Context(), s.id, Ref{}, 1); len(entries) > 0 {
			served = append(served, fmt.Sprint(i))
		}
	}
	if len(served) > 0 {
		t.Errorf("the messages of streams %v have outlasted the retention", served)
	}
}

func TestAConsumerIsToldHowToPassADamagedBlockOfMessages(t *testing.T) {
	p, _, sources := damagedStore(t, tableLog, roomy)
	p.send(newSource(len(sources)), []byte("later"))
	before := p.step("desk", Step{})
	_, err := p.Next(t.Context(), "desk", Step{Ack: ackOf(before...)})
	if !errors.Is(err, kv.ErrDamaged) || len(before) == 0 {
		t.Fatalf("after %d messages came %v", len(before), err)
	}
	const meanwhile = readingsKept + 1
	for i := range meanwhile { // a service that keeps asking must not outdate the advice in its log
		p.send(newSource(len(sources)+1+i), []byte("meanwhile"))
		_, _ = p.Next(t.Context(), "desk", Step{})
	}
	p.followAdvice(t, err)
	whole := 1 + meanwhile
	for _, s := range sources {
		entries, _ := p.ReadStream(t.Context(), s.id, Ref{}, 1)
		whole += len(entries)
	}
	if got := len(before) + len(p.consume("desk")); got != whole {
		t.Errorf("it got %d of the %d messages that are whole", got, whole)
	}
}

func TestClosingErasesWhatWasDeleted(t *testing.T) {
	dir, secret := t.TempDir(), testkit.Random(40)
	p, s := start(t, openFolder(dir), roomy), newSource(1)
	p.send(s, secret)
	if len(holders(dir, secret)) == 0 {
		t.Fatal("the text cannot be found even before it is deleted")
	}
	testkit.Must(0, errors.Join(p.DeleteStream(t.Context(), s.id, false), p.Close()))
	if found := holders(dir, secret); len(found) > 0 {
		t.Errorf("the deleted text is still in %s", found)
	}
}

func TestTheRepeatOfAReplyThatSharesADamagedFileFails(t *testing.T) {
	dir, s, file := t.TempDir(), newSource(1), testkit.Random(1<<15)
	p := start(t, openFolder(dir), roomy)
	p.attach(s, randomID(), file)
	draft := Draft{Stream: s.id, Key: "key", File: &FileRef{Ref: p.entries()[0].Ref()}}
	testkit.Must(p.Reply(t.Context(), draft))
	testkit.Must(0, errors.Join(p.Close(), testkit.Damage(filepath.Join(dir, "PIECES"), file[:32])))
	if _, err := start(t, openFolder(dir), roomy).Reply(t.Context(), draft); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("the repeat gave %v", err)
	}
}
