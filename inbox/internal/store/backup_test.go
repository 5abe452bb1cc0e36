package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func privateDB(t *testing.T) kv.DB {
	db := testkit.Must(embedded.Open(vfs.Default, t.TempDir(), 16<<20, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { db.Close() })
	return db
}

func allRows(t *testing.T, db kv.Reader) (all []kv.Pair) {
	testkit.Must(0, withOneTally(t.Context(), db, func(rows []kv.Pair) error { all = append(all, rows...); return nil }))
	return all
}

func TestABackupIsTheShardAsItWasAtItsLastPage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		dice, db, restored := rand.New(rand.NewPCG(seed, 0)), privateDB(t), privateDB(t)
		p, sources := start(t, db, roomy), []*source{newSource(1), newSource(2), newSource(3)}
		for i, s := range sources {
			p.attach(s, message.AttachmentID{byte(1 + i)}, testkit.Random(3<<20))
		}
		var page BackupPage
		for number := uint64(0); !page.Last; number++ {
			for range 5 {
				s := sources[dice.IntN(len(sources))]
				p.send(s, testkit.Random(dice.IntN(100)))
				testkit.Must(p.reply(s, testkit.Random(dice.IntN(100)), ""))
			}
			if number == 1+seed {
				p.trimAll()
			}
			page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 7, number))))
			if !page.Last { // as if the answer had been lost
				page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 7, number))))
			}
			testkit.Must(0, page.Apply(t.Context(), restored))
		}
		if want := allRows(t, db); len(want) < 20 || !reflect.DeepEqual(allRows(t, restored), want) {
			t.Errorf("seed %d: the copy differs from the %d rows", seed, len(want))
		}
	}
}

func TestABackupThatCannotBeWholeIsRefused(t *testing.T) {
	t.Parallel()
	p := start(t, privateDB(t), roomy)
	expect := func(id, number uint64, want error) {
		t.Helper()
		if _, err := p.Backup(t.Context(), 0, id, number); !errors.Is(err, want) {
			t.Errorf("got %v, and not %v", err, want)
		}
	}
	expect(1, 1, ErrNotFound)
	expect(1, 0, nil)
	expect(1, 2, ErrNotFound)
	expect(2, 0, nil)
	expect(1, 1, ErrConflict)
	p.pass(2 * backupPatience)
	expect(2, 1, ErrNotFound)
}

// forgetful loses the last write of each commit.
type forgetful struct{ kv.DB }

func (f forgetful) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return f.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		return kv.Changes{Writes: changes.Writes[:len(changes.Writes)-1]}, err
	})
}

func TestAnImportChecksItsCopy(t *testing.T) {
	t.Parallel()
	db := newMemory()
	start(t, db, roomy).send(newSource(1), []byte("one"), []byte("two"))
	if err := Import(t.Context(), db, forgetful{privateDB(t)}, Imported); !errors.Is(err, errImportDiffers) {
		t.Error(err)
	}
}

func FuzzBackupPage(f *testing.F) {
	f.Add(encode(&BackupPage{Writes: []kv.Pair{{Key: key("a"), Value: []byte("b")}, {Key: key("empty"), Value: []byte{}}, {Key: key("gone")}}, Last: true, LeftOut: []string{"a file"}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page, err := ParseBackupPage(encoded)
		if again, _ := ParseBackupPage(encode(&page)); err == nil && !reflect.DeepEqual(again, page) {
			t.Error("it does not survive encoding")
		}
	})
}
