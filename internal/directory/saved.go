package directory

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/base/config"
)

// savedFile holds an update whose clock is the tracker's offset, counted from 1970.
const savedFile = "consensus"

func (t *Tracker) load() error {
	if t.cfg.StateDir == "" {
		return nil
	}
	data, err := os.ReadFile(filepath.Join(t.cfg.StateDir, savedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	saved, err := decodeUpdate(data)
	if err != nil {
		return err
	}
	t.offset.Store(int64(saved.clock.Sub(time.UnixMilli(0))))
	return t.apply(saved.items, true)
}

func (f *follower) save() {
	v := f.view.Load()
	held := [2]*edition{v.current, v.next}
	if f.cfg.StateDir == "" || v.current == nil || held == f.saved {
		return
	}
	f.saved = held
	// Not whole(), which would stay in memory; and in one buffer, since phones count garbage too.
	current := item{v.current.header, false, v.current.Document.Encode()}
	next := bytes.Join(v.since(v.current.Document.Epoch), nil)
	data := slices.Grow(encodeUpdate(time.Unix(0, f.offset.Load()), nil)[0], 1024+len(current.body)+len(next))
	data = append(current.appendTo(data), next...)
	if err := config.WriteAtomic(filepath.Join(f.cfg.StateDir, savedFile), data, 0o600); err != nil {
		f.cfg.Logger.Warn("cannot save the consensus", "error", err)
	}
}
