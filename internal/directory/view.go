package directory

import (
	"fmt"
	"runtime"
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

func (e *edition) epoch() uint64 {
	if e == nil {
		return 0
	}
	return e.Document.Epoch
}

// view is what a tracker holds at one moment. It is replaced, never changed.
type view struct {
	previous, current, next *edition
	// differences are encoded items, one an epoch, up to the newest edition.
	differences [][]byte
	leaps       []leap // oldest first; a client keeps none
	departed    []departure
	leavers     []leavers
	changed     chan struct{} // closes when current is replaced
	grown       chan struct{} // closes when there is a newer edition
}

func (v *view) newest() *edition {
	if v.next != nil {
		return v.next
	}
	return v.current
}

func (v *view) newestEpoch() uint64 { return v.newest().epoch() }

func (v *view) holding(epoch uint64) *edition {
	for _, held := range [...]*edition{v.previous, v.current, v.next} {
		if held != nil && held.Document.Epoch == epoch {
			return held
		}
	}
	return nil
}

// forClients leaves out a next edition whose number skips. An earlier release's client would refuse it until it starts, and shun its sender.
func (v *view) forClients() *view {
	if v.next == nil || v.next.epoch() == v.current.epoch()+1 {
		return v
	}
	shown := *v
	shown.next, shown.differences = nil, nil
	return &shown
}

// Offer hands the tracker a consensus whose header the caller knows to be genuine.
// Unless the tracker holds its parent, it is in force at once.
func (t *Tracker) Offer(s Signed) error { return t.add(s, nil, offered) }

// origin is where a consensus comes from, which decides what the clock may hold against it.
type origin uint8

const (
	fetched origin = iota // it must have started, and not expired
	offered               // the caller knows that it has started
	// restored was in force here once. Even if it has expired, it keeps the tracker
	// from going back, and names entries to ask.
	restored
)

// add keeps s if it is newer and sound. difference may be nil. Without its parent,
// s goes into force at once.
func (t *Tracker) add(s Signed, difference []byte, from origin) error {
	doc := s.Document
	if doc.Hash() != s.Header.Hash() {
		return fmt.Errorf("%w: the header is for another document", consensus.ErrUnsigned)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learnRoster(doc) // even if it is refused for the time, which only its authorities can prove
	old, now := t.view.Load(), t.Now()
	if held := old.holding(doc.Epoch); held != nil && held.Document.Hash() != doc.Hash() {
		return fmt.Errorf("%w: the authorities signed two documents for epoch %d", consensus.ErrBrokenChain, doc.Epoch)
	}
	if doc.Epoch <= old.newestEpoch() {
		return nil
	}

	v, added := *old, newEdition(s)
	if parent := old.newest().document(); parent != nil && (parent.Epoch+1 == doc.Epoch || parent.Hash() == doc.Parent) {
		if err := consensus.CheckSuccessor(parent, doc); err != nil {
			return err
		}
		if difference == nil {
			difference = consensus.Diff(parent, doc)
		}
		kept := v.differences[max(0, len(v.differences)+1-keptDifferences):]
		if doc.Epoch > parent.Epoch+1 { // they are found by counting back
			kept = nil
		}
		v.differences = append(slices.Clone(kept), item{added.header, true, difference}.encode())
		if v.next != nil { // it has started, or the authorities would not have gone on
			v.previous, v.current = v.current, v.next
		}
		v.next = added
	} else {
		if from != restored && expired(doc, now) {
			return fmt.Errorf("%w: epoch %d ended at %v", ErrExpired, doc.Epoch, end(doc))
		}
		if from == fetched && doc.Start.After(now.Add(Grace(doc.Length))) {
			return fmt.Errorf("epoch %d does not start until %v, and its parent is missing", doc.Epoch, doc.Start)
		}
		v.previous, v.current, v.next, v.differences = t.inForce(old), added, nil, nil
	}
	if t.cfg.Mirror == nil {
		v.departed = old.departures(doc)
	}
	v.leavers, v.grown = old.leaversAt(doc, now), make(chan struct{})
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

// demote undoes a promotion that a fast clock made. Only the authorities' time may cause it.
func (t *Tracker) demote() {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.view.Load()
	if old.next != nil || old.previous == nil || len(old.differences) == 0 {
		return
	}
	if doc := old.current.Document; t.Now().Before(doc.Start.Add(-Grace(doc.Length))) {
		v := *old
		v.previous, v.current, v.next = nil, old.previous, old.current
		t.replace(old, v)
	}
}

// forgetPrevious makes room for a client's next consensus, so that it holds two and not three.
// A client keeps the previous one for demote, which is moot once a successor is signed.
func (t *Tracker) forgetPrevious() {
	const relaysWorthCollecting = 2000
	t.mu.Lock()
	v := *t.view.Load()
	large := v.previous != nil && len(v.previous.Document.Relays) >= relaysWorthCollecting
	v.previous = nil
	t.view.Store(&v)
	t.mu.Unlock()
	if large {
		runtime.GC() // or the next takes fresh pages; the runtime collects every two minutes anyway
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
		if t.cfg.Mirror == nil {
			v.leaps = old.leapsTo(v.current)
		}
		v.changed = make(chan struct{})
		defer close(old.changed)
	}
	t.view.Store(&v)
}
