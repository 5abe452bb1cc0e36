//go:build knownbugs

package store

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// sharedIf lets an embedded database pass for a shared one.
type sharedIf struct {
	kv.DB
	shared bool
}

func (d sharedIf) Shared() bool { return d.shared }

func TestKnownBugDamagedFileCalledSaved(t *testing.T) {
	for name, shared := range map[string]bool{"an earlier release's record": false, "a shared database": true} {
		t.Run(name, func(t *testing.T) {
			dir, s, id, file := t.TempDir(), newSource(0), message.AttachmentID{1}, testkit.Random(message.ChunkSize)
			p := start(t, sharedIf{openFolder(dir), shared}, roomy)
			p.attach(s, id, file)
			testkit.Must(0, p.shardOf(s.id).update(t.Context(), s.id, operation{}, func(t *txn, s *stream) error {
				closed, _ := load[closedRecord](t, closedKey(s.alias, id))
				closed.Held = 0 // as earlier releases wrote it
				t.save(closedKey(s.alias, id), &closed)
				return nil
			}))
			testkit.Must(0, p.Close())
			testkit.Must(0, testkit.Damage(filepath.Join(dir, "PIECES"), file[:32]))

			p = start(t, sharedIf{openFolder(dir), shared}, roomy)
			repeat := uploadOf(id, file)
			repeat.Stream = s.id
			if outcome, err := p.Append(t.Context(), repeat); err != nil || outcome.Refusal != 0 {
				return // so the source has been told
			}
			entries := p.entries()
			last := entries[len(entries)-1]
			got, err := io.ReadAll(p.shardOf(s.id).reader(t.Context(), content{Body: last.parts, Size: last.Size}))
			if !bytes.Equal(got, file) {
				t.Errorf("a file that was sent again is called saved, but: %v", err)
			}
		})
	}
}
