package directory

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
)

// savedFile holds an update whose clock is the tracker's offset, counted from 1970.
const savedFile = "consensus"

// savedState is what the file is written from.
type savedState struct {
	current, next uint64 // epochs, since editions would stay in memory
	offset        int64
}

func (t *Tracker) state(v *view) savedState {
	return savedState{v.current.epoch(), v.next.epoch(), t.offset.Load()}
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

func (f *follower) save(ctx context.Context) {
	v := f.view.Load()
	state := f.state(v)
	if f.cfg.StateDir == "" || v.current == nil || state == f.saved {
		return
	}
	f.saved = state
	if err := f.saveDeparted(v); err != nil {
		f.cfg.Logger.Warn("cannot save the exits that have left the consensus", "error", err)
	}
	content := savedUpdate{v, time.Unix(0, state.offset)}
	wait, waited := config.WaitForState(ctx, f.cfg.Logger)
	defer waited()
	err := config.UpdateLarge(wait, filepath.Join(f.cfg.StateDir, savedFile), 0o600, content, func(old io.Reader) bool {
		waited()
		return f.newestIn(old) <= v.newestEpoch() // another process may share the folder, and be ahead
	})
	if err != nil {
		f.cfg.Logger.Warn("cannot save the consensus", "error", err)
	}
}

// savedUpdate writes a view without encoding it in memory: a buffer that is live during
// a collection raises a phone's peak by twice its size.
type savedUpdate struct {
	*view
	clock time.Time
}

func (s savedUpdate) WriteTo(w io.Writer) (int64, error) {
	doc := s.current.Document
	size, _ := doc.WriteTo(io.Discard) // which cannot fail
	before := encodeUpdate(s.clock, [][]byte{item{header: s.current.header}.head(int(size))})
	after := bytes.NewReader(bytes.Join(s.since(doc.Epoch), nil))
	var written int64
	for _, part := range []io.WriterTo{&before, doc, after} {
		n, err := part.WriteTo(w)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// newestIn returns the newest epoch of this network that a saved file holds, or 0.
func (t *Tracker) newestIn(file io.Reader) uint64 {
	header, err := consensus.DecodeSignedHeader(lastHeader(file))
	if err != nil || header.Verify(t.Authorities()) != nil {
		return 0
	}
	return header.Epoch
}

// HasSaved reports whether a tracker has kept a consensus in a folder.
func HasSaved(dir string) bool { return !config.IsMissing(filepath.Join(dir, savedFile)) }
