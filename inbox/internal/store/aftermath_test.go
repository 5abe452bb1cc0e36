package store

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestADamagedSpoolDoesNotKeepTheStoreShut(t *testing.T) {
	dir, s, body := t.TempDir(), newSource(1), NewBodyID()
	db := openFolder(dir)
	p := start(t, db, roomy)
	p.send(s, []byte("a tip"))
	testkit.Must(p.Append(t.Context(), Batch{Stream: s.id, After: s.saved, Messages: []Incoming{
		{Position: message.Position{Number: 2}, Body: make([]byte, message.ChunkSize), Of: body, Size: 2 * message.ChunkSize},
	}}))
	testkit.Must(0, errors.Join(db.Reclaim(t.Context()), p.Close()))
	row := spoolKey(p.shardOf(s.id).alias(s.id), body)[1:]
	tables := slices.DeleteFunc(holders(dir, row), func(path string) bool { return filepath.Ext(path) != ".sst" })
	content := testkit.Must(os.ReadFile(tables[0]))
	content[bytes.Index(content, row)] ^= 1
	testkit.Must(0, os.WriteFile(tables[0], content, 0o600))

	if entries := start(t, openFolder(dir), roomy).entries(); len(entries) != 1 {
		t.Errorf("the store has %d messages", len(entries))
	}
}

// fillsUp is a database whose disk is full once a commit has left a body to be erased.
type fillsUp struct {
	*memory
	full *atomic.Bool
}

func (db fillsUp) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if rows, _ := db.size(tableLeftover); rows > 0 && db.full.Load() {
		return kv.ErrFull
	}
	return db.memory.Update(ctx, change)
}

func TestAReplyThatIsSavedIsNotRefusedAsFull(t *testing.T) {
	const size = 2 * eraseBytes
	db, s, limits := fillsUp{newMemory(), new(atomic.Bool)}, newSource(1), roomy
	limits.Quota = size + entryCost
	p, abandoned := start(t, db, limits), content{Body: NewBodyID(), Size: size}
	p.send(s)
	testkit.Must(0, p.shardOf(s.id).update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		t.openSpool(stream, abandoned.Body, spoolRecord{Size: size, Reply: true})
		return nil
	}))
	testkit.Must(0, p.spoolFile(t.Context(), p.of(s.id), s.id, abandoned, bytes.NewReader(make([]byte, size))))
	p.passed.Add(int64(MaxAttemptPause))

	db.full.Store(true)
	_, err := p.reply(s, []byte("text"), "")
	db.full.Store(false)
	if saved := testkit.Must(p.Replies(t.Context(), s.id, 0, 1)); len(saved) != 1 || errors.Is(err, kv.ErrFull) {
		t.Errorf("%d replies are saved, and the call gave %v", len(saved), err)
	}
}
