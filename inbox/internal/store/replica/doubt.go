package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/proof"
)

// doubtName is beside the log while there is evidence that the replica is old.
const doubtName = "doubt"

// readDoubt also finds out whether the folder is a copy. The doubt then takes the place of that evidence.
func (f *folder) readDoubt(empty bool) (d core.Doubt, _ error) {
	content, err := readFile(f.files, f.files.PathJoin(f.dir, doubtName))
	if err == nil {
		if _, damaged := binary.Decode(content, binary.BigEndian, &d); damaged != nil {
			d.Evidence = core.Copied
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil || f.files != vfs.Default {
		return d, err
	}
	copied, err := proof.IsCopy(f.dir)
	if copied && !empty {
		d.Evidence = max(d.Evidence, core.Copied)
		err = f.saveDoubt(d)
	}
	if err != nil {
		return d, err
	}
	return d, proof.Anchor(f.dir)
}

func (f *folder) saveDoubt(d core.Doubt) error {
	path := f.files.PathJoin(f.dir, doubtName)
	if d == (core.Doubt{}) {
		return errors.Join(f.files.RemoveAll(path), raftlog.SyncFolder(f.files, f.dir))
	}
	content, _ := binary.Append(nil, binary.BigEndian, d) // its size is fixed
	return replaceFile(f.files, path, content)
}

func (w world) SaveDoubt(d core.Doubt) error {
	err := w.opened.saveDoubt(d)
	if token := &w.opened.token; err == nil && d.Unmended && d.Evidence == core.WentBack && token.other.Process != 0 {
		return token.save(func(saved *savedToken) { saved.Displaced = token.other })
	}
	return err
}

// HoldIfOld calls hold if this machine leads a group that has evidence of being old, which no replica could mend.
func (g *Group) HoldIfOld(ctx context.Context, hold func(wentBack bool) error) error {
	t, err := g.tenure()
	if err != nil {
		return err
	}
	var old core.Evidence
	if err := t.ask(ctx, func(r *core.Replica, _ uint64, done func(error)) { old = r.AskOld(); done(nil) }, nil); err != nil || old == 0 {
		return err
	} else if err := hold(old == core.WentBack); err != nil {
		return err
	}
	return t.ask(ctx, func(r *core.Replica, term uint64, done func(error)) { r.NoteHeld(term); done(nil) }, nil)
}
