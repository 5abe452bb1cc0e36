package directory

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternpost/internal/config"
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
	items := [][]byte{v.current.Encode()} // not whole(), which would stay in memory
	if v.next != nil {
		items = append(items, v.since(v.current.Document.Epoch)...)
	}
	data := bytes.Join(encodeUpdate(time.Unix(0, f.offset.Load()), items), nil)
	if err := config.WriteAtomic(filepath.Join(f.cfg.StateDir, savedFile), data, 0o600); err != nil {
		f.cfg.Logger.Warn("cannot save the consensus", "error", err)
	}
}
