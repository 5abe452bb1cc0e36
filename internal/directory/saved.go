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
	"lanternpost/internal/directory/consensus"
)

// savedFile holds an update whose clock is the tracker's offset, counted from 1970.
const savedFile = "consensus"

// savedState is what the file is written from.
type savedState struct {
	current, next *edition
	offset        int64
}

func (t *Tracker) state() savedState {
	v := t.view.Load()
	return savedState{v.current, v.next, t.offset.Load()}
}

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
	return t.apply(saved.items, restored)
}

func (f *follower) save() {
	v, state := f.view.Load(), f.state()
	if f.cfg.StateDir == "" || v.current == nil || state == f.saved {
		return
	}
	f.saved = savedState{v.current, v.next, state.offset}
	path := filepath.Join(f.cfg.StateDir, savedFile)
	err := config.Update(path, 0o600, func(old []byte) ([]byte, error) {
		if f.newestIn(old) > v.newestEpoch() { // another process shares the folder, and is ahead
			return nil, nil
		}
		// Not whole(), which would stay in memory; and in one buffer, since phones count garbage too.
		current := item{v.current.header, false, v.current.Document.Encode()}
		next := bytes.Join(v.since(v.current.Document.Epoch), nil)
		data := slices.Grow(append(old[:0], encodeUpdate(time.Unix(0, state.offset), nil)[0]...), 1024+len(current.body)+len(next))
		return append(current.appendTo(data), next...), nil
	})
	if err != nil {
		f.cfg.Logger.Warn("cannot save the consensus", "error", err)
	}
}

// newestIn returns the newest epoch of this network that a saved file holds, or 0.
func (t *Tracker) newestIn(data []byte) uint64 {
	saved, err := decodeUpdate(data)
	if err != nil || len(saved.items) == 0 {
		return 0
	}
	header, err := consensus.DecodeSignedHeader(saved.items[len(saved.items)-1].header)
	if err != nil || header.Verify(t.cfg.Authorities) != nil {
		return 0
	}
	return header.Epoch
}
