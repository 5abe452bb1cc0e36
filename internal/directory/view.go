package directory

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/directory/consensus"
)

// keptDifferences is how many epochs behind a follower may be and still get differences.
const keptDifferences = 8

// Signed is a consensus with the header that proves it.
type Signed struct {
	Header   consensus.SignedHeader
	Document *consensus.Document
}

type edition struct {
	Signed
	header []byte
	whole  func() []byte // as an update's item
}

func newEdition(s Signed) *edition {
	e := &edition{Signed: s, header: s.Header.Encode()}
	e.whole = sync.OnceValue(func() []byte { return item{e.header, false, s.Document.Encode()}.encode() })
	return e
}

func (e *edition) document() *consensus.Document {
	if e == nil {
		return nil
	}
	return e.Document
}

// view is what a tracker holds at one moment. It is replaced, never changed.
type view struct {
	previous, current, next *edition
	// differences are encoded items, one an epoch, up to the newest edition.
	differences [][]byte
	changed     chan struct{} // closes when current is replaced
	grown       chan struct{} // closes when there is a newer edition
}

func (v *view) newest() *edition {
	if v.next != nil {
		return v.next
	}
	return v.current
}

func (v *view) newestEpoch() uint64 {
	if newest := v.newest(); newest != nil {
		return newest.Document.Epoch
	}
	return 0
}

func (v *view) holding(epoch uint64) *edition {
	for _, held := range [...]*edition{v.previous, v.current, v.next} {
		if held != nil && held.Document.Epoch == epoch {
			return held
		}
	}
	return nil
}

// Offer hands the tracker a consensus whose header the caller knows to be genuine.
// Unless the tracker holds its parent, it is in force at once.
func (t *Tracker) Offer(s Signed) error { return t.add(s, nil, true) }

// add keeps s if it is newer and sound. difference may be nil. Without its parent,
// s goes into force at once, so it must have started: by the clock, or on the caller's word.
func (t *Tracker) add(s Signed, difference []byte, started bool) error {
	doc := s.Document
	if doc.Hash() != s.Header.Hash() {
		return fmt.Errorf("%w: the header is for another document", consensus.ErrUnsigned)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	old, now := t.view.Load(), t.Now()
	if held := old.holding(doc.Epoch); held != nil && held.Document.Hash() != doc.Hash() {
		return fmt.Errorf("%w: the authorities signed two documents for epoch %d", consensus.ErrBrokenChain, doc.Epoch)
	}
	if doc.Epoch <= old.newestEpoch() {
		return nil
	}

	v, added := *old, newEdition(s)
	if parent := old.newest().document(); parent != nil && parent.Epoch+1 == doc.Epoch {
		if err := consensus.CheckSuccessor(parent, doc); err != nil {
			return err
		}
		if difference == nil {
			difference = consensus.Diff(parent, doc)
		}
		kept := v.differences[max(0, len(v.differences)+1-keptDifferences):]
		v.differences = append(slices.Clone(kept), item{added.header, true, difference}.encode())
		if v.next != nil { // it has started, or the authorities would not have gone on
			v.previous, v.current = v.current, v.next
		}
		v.next = added
	} else {
		if expired(doc, now) {
			return fmt.Errorf("%w: epoch %d ended at %v", ErrExpired, doc.Epoch, end(doc))
		}
		if !started && doc.Start.After(now.Add(Grace(doc.Length))) {
			return fmt.Errorf("epoch %d does not start until %v, and its parent is missing", doc.Epoch, doc.Start)
		}
		v.previous, v.current, v.next, v.differences = t.inForce(old), added, nil, nil
	}
	v.grown = make(chan struct{})
	t.replace(old, v)
	close(old.grown)
	return nil
}

// promote makes the next edition the current one, if its time has come.
func (t *Tracker) promote() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v := t.view.Load(); v.next != nil {
		t.replace(v, *v)
	}
}

// replace needs mu.
func (t *Tracker) replace(old *view, v view) {
	if t.promotion != nil {
		t.promotion.Stop()
	}
	if v.next != nil {
		if wait := v.next.Document.Start.Sub(t.Now()); wait > 0 {
			t.promotion = time.AfterFunc(wait, t.promote)
		} else {
			v.previous, v.current, v.next = v.current, v.next, nil
		}
	}
	if v.current != old.current {
		v.changed = make(chan struct{})
		defer close(old.changed)
	}
	t.view.Store(&v)
}
