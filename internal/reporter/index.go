package reporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

const (
	// indexRules rises when more is worked out from a stream or a note, so that an older index is read anew.
	indexRules = 2
	// savingPatience ends the wait for a program that was stopped while it saved.
	savingPatience = 10 * time.Second
	savingLock     = "saving"
)

// index is what a desk keeps between runs. All of it but Private and the marks of what was read can be made again from the inbox.
type index struct {
	Rules      int
	Token      string // a digest of the one with which it was made
	Colleagues seal.Cards
	Former     seal.Cards
	Sources    map[inbox.StreamID]*Source // whose values are replaced, and never changed
	Notes      []Note
	// Private has the tips that left a colleague out, so that replies stay as private once those are gone.
	Private map[inbox.StreamID]readership
}

func newIndex() index {
	return index{Rules: indexRules, Sources: map[inbox.StreamID]*Source{}, Private: map[inbox.StreamID]readership{}}
}

func (d *Desk) indexPath() string { return filepath.Join(d.dir, indexFile) }

// loadIndex keeps what still holds of the one on disk.
func (d *Desk) loadIndex() error {
	kept, err := d.readIndex()
	if err != nil {
		return err
	}
	newRules := kept.Rules != indexRules
	newPeople := !slices.Equal(kept.Colleagues, d.Colleagues) || !slices.Equal(kept.Former, d.former)
	if newRules || newPeople {
		kept.Notes = nil
	}
	token := d.Remote.TokenDigest()
	for _, source := range kept.Sources { // a restore gives replies' numbers anew, which no digest shows
		if d.wordBytes += len(source.Words); newPeople || kept.Token != token {
			source.Progress = nil
		}
		source.Stale = source.Stale || newRules || (newPeople || kept.Token != token) && (source.Stream.Replies > 0 || source.TakenBy != "")
	}
	kept.Rules, kept.Token, kept.Colleagues, kept.Former = indexRules, token, d.Colleagues, d.former
	d.index, d.board = kept, newBoard(kept.Notes)
	d.boundWords()
	return nil
}

// readIndex returns an empty one in place of one that is missing or damaged.
func (d *Desk) readIndex() (index, error) {
	d.onDisk, _ = os.Stat(d.indexPath()) // reading tells of any failure
	sealed, err := config.ReadFile(d.indexPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return index{}, err
	}
	opened, err := d.key.OpenNote(bytes.NewReader(sealed), inbox.StreamID{})
	if err != nil || d.Colleagues.Writer(opened) != d.me {
		return newIndex(), nil
	}
	kept := newIndex()
	kept.Rules = 0
	if json.UnmarshalRead(opened, &kept) != nil { // which reads to the end, and so checks the signature
		return newIndex(), nil
	}
	return kept, nil
}

// Save writes the index, sealed for the reporter's own key, if it has changed. It first takes in what another program has saved in the same folder.
func (d *Desk) Save() error {
	d.saving.Lock()
	defer d.saving.Unlock()
	config.WipeAbandoned(d.indexPath(), savingLock) // which may have words that have since been deleted
	if err := d.takeInOthers(); err != nil {
		return err
	} else if version, _ := d.Version(); version == d.saved {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), savingPatience)
	defer cancel()
	unlock, err := config.Lock(ctx, d.indexPath(), savingLock)
	if err == nil {
		defer unlock()
		err = d.takeInOthers()
	}
	d.mu.Lock()
	version, hadDropped, all := d.version, d.hasDropped, d.index.clone()
	d.hasDropped = false
	d.mu.Unlock()
	if err == nil {
		err = d.writeIndex(all)
	}
	if err == nil {
		d.saved = version
	} else if hadDropped {
		err = errors.Join(err, d.eraseWords(all))
	}
	return err
}

func (x index) clone() index {
	x.Sources, x.Private = maps.Clone(x.Sources), maps.Clone(x.Private)
	for id, tips := range x.Private {
		x.Private[id] = maps.Clone(tips)
	}
	return x
}

func (d *Desk) writeIndex(x index) error {
	text, to := io.Pipe()
	defer text.Close()
	go func() {
		to.CloseWithError(json.MarshalWrite(to, x, json.OmitZeroStructFields(true), jsontext.AllowInvalidUTF8(true)))
	}()
	var sealed bytes.Buffer
	if d.onDisk != nil {
		sealed.Grow(int(d.onDisk.Size() + d.onDisk.Size()/8))
	}
	if err := d.key.SealNote(&sealed, inbox.StreamID{}, nil, text); err != nil {
		return err
	} else if err := config.WriteSecret(d.indexPath(), sealed.Bytes()); err != nil {
		return err
	}
	d.onDisk, _ = os.Stat(d.indexPath()) // or else it is read again
	return nil
}

// ErrKeepsDeleted means that the index's file could be neither replaced nor erased.
var ErrKeepsDeleted = errors.New("the index still holds words of what has been deleted")

// eraseWords is for a file that cannot be replaced, as on a full disk. In the room that it frees, it writes what cannot be made again.
func (d *Desk) eraseWords(x index) error {
	if err := config.Erase(d.indexPath()); err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.hasDropped = true
		return fmt.Errorf("%w: %w", ErrKeepsDeleted, err)
	}
	for id, source := range x.Sources {
		if x.Sources[id] = (&Source{Stream: source.Stream, Stale: true, Reading: source.Reading}); source.size() == 0 {
			delete(x.Sources, id)
		}
	}
	x.Notes = nil
	return d.writeIndex(x)
}

// takeInOthers adds what cannot be made again, if the file is not the one that this desk knows.
func (d *Desk) takeInOthers() error {
	now, err := os.Stat(d.indexPath())
	if err != nil || d.onDisk != nil && os.SameFile(now, d.onDisk) && now.ModTime().Equal(d.onDisk.ModTime()) {
		return nil
	}
	theirs, err := d.readIndex()
	d.changeIf(func() (changed bool) {
		for id, tips := range theirs.Private {
			changed = d.addPrivate(id, tips) || changed
		}
		for id, source := range theirs.Sources {
			changed = d.addReading(id, source.Reading) || changed
			if own := d.index.Sources[id]; d.hasLooked && (own == nil || !own.Stale && own.lacksSomeOf(source)) {
				changed = true // so that what has been deleted does not stay in the file
			}
		}
		return changed
	})
	return err
}

// addPrivate reports whether any of the tips is new. The caller holds the lock.
func (d *Desk) addPrivate(id inbox.StreamID, tips readership) (added bool) {
	for envelope, readers := range tips {
		if _, has := d.index.Private[id][envelope]; has {
			continue
		} else if d.index.Private[id] == nil {
			d.index.Private[id] = readership{}
		}
		d.index.Private[id][envelope], added = readers, true
	}
	return added
}

// private returns the tips that left a colleague out, whether the inbox still has them or not.
func (d *Desk) private(id inbox.StreamID) readership {
	d.mu.Lock()
	defer d.mu.Unlock()
	tips := readership{}
	maps.Copy(tips, d.index.Private[id])
	return tips
}
