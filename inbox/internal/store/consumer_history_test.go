package store

import (
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

var consumerHistories = flag.Int("consumer-histories", 300, "how many seeded histories of a consumer to play")

// desk makes the calls of a seeded history, and checks that its one consumer has had, or will be given, every
// message that a copy of the store holds. Calls may overlap, and any may fail while its database is restored.
type desk struct {
	t         *testing.T
	random    *rand.Rand
	processes []process
	streams   []message.StreamID

	mu      sync.Mutex
	had     map[MessageID]bool
	doomed  map[MessageID]bool // by an operator
	refs    []Ref              // of all that it has had, in any copy
	unacked int                // where those start that it has yet to send
}

func newDesk(t *testing.T, seed int) *desk {
	return &desk{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), had: map[MessageID]bool{}, doomed: map[MessageID]bool{}}
}

func (d *desk) act(page []Entry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, entry := range page {
		d.had[entry.ID], d.refs = true, append(d.refs, entry.Ref())
	}
}

// someRefs returns most of the newest refs, and a few that come late or again.
func (d *desk) someRefs() (refs []Ref) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, ref := range d.refs {
		if chance := d.random.IntN(12); i >= d.unacked && chance > 1 || chance == 0 {
			refs = append(refs, ref)
		}
	}
	d.unacked = len(d.refs)
	return refs
}

// draw returns the next call, for which all is chosen already.
func (d *desk) draw() func() {
	p, kind := d.processes[d.random.IntN(len(d.processes))], d.random.IntN(10)
	if kind < 4 || len(d.streams) == 0 {
		d.streams = append(d.streams, message.StreamID{0: 1, 1: byte(len(d.streams)), 14: byte(d.random.IntN(6)), 15: byte(d.random.IntN(8))})
	}
	stream := d.streams[len(d.streams)-1]
	if kind >= 4 {
		stream = d.streams[max(0, len(d.streams)-1-d.random.IntN(4))]
	}
	call := d.callOf(kind, p, stream)
	return func() {
		if err := call(d.t.Context()); err != nil && !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, ErrNotFound) {
			d.t.Errorf("a call of kind %d gave %v", kind, err)
		}
	}
}

func (d *desk) callOf(kind int, p process, stream message.StreamID) func(context.Context) error {
	switch {
	case kind <= 4: // the last is a retry, which after a restore saves the same messages in other places
		return func(ctx context.Context) error {
			_, err := p.Append(ctx, (&source{id: stream}).batch(repeated(1+int(stream[1])%3, "hello")...))
			return err
		}
	case kind == 5: // a stream's page can hold what is not settled
		deletes := d.random.IntN(3) == 0
		return func(ctx context.Context) error {
			page, err := p.ReadStream(ctx, stream, Ref{}, 2)
			if len(page) == 0 || !deletes {
				d.act(page)
				return err
			}
			d.mu.Lock()
			d.doomed[page[0].ID] = true
			d.mu.Unlock()
			return p.Delete(ctx, page[0].Ref())
		}
	}
	step := Step{Ack: d.someRefs(), Delete: d.random.IntN(4) == 0, Shard: d.random.IntN(1 + len(p.shards)), Limit: 1 + d.random.IntN(3)}
	actsOn := d.random.IntN(5) // the service may die in mid-page
	return func(ctx context.Context) error {
		page, err := p.Next(ctx, "desk", step)
		if !slices.IsSortedFunc(page, func(a, b Entry) int { return int(a.Place) - int(b.Place) }) || len(page) > step.Limit {
			d.t.Errorf("a page is %v", ackOf(page...))
		}
		d.act(page[:min(len(page), actsOn)])
		return err
	}
}

// checkWhatIsLeft reads to the end. It leaves what the service has had as it is, so that other copies can be checked too.
func (d *desk) checkWhatIsLeft() {
	p, given := d.processes[0], maps.Clone(d.had)
	for _, entry := range p.consume("desk") {
		given[entry.ID] = true
	}
	for _, s := range p.shards {
		for _, row := range testkit.Must(s.db.Scan(d.t.Context(), in(tableLog), in(tableLog).end(), MaxPage)) {
			if !given[testkit.Must(decode[entryRecord](row.Value)).ID] {
				d.t.Fatalf("the service skips the message in place %d", placeOf(row))
			}
		}
	}
}

func TestAConsumerSkipsNothingWhicheverFoldersAreRestored(t *testing.T) {
	t.Parallel()
	for seed := range max(1, *consumerHistories/150) {
		d, dir := newDesk(t, seed), t.TempDir()
		// restart backs up the folder, and goes on from a copy of any backup, or from nothing.
		backups := []string{t.TempDir()}
		restart := func(from func() string) {
			testkit.Must(0, d.processes[0].Close())
			backups, dir = append(backups, dir), t.TempDir()
			testkit.Must(0, os.CopyFS(dir, os.DirFS(from())))
			d.processes[0] = start(t, openFolder(dir), roomy)
		}
		d.processes = []process{start(t, openFolder(dir), roomy)}
		for range 8 {
			for range 5 {
				calls := []func(){d.draw(), d.draw(), d.draw()}
				_ = together(len(calls), func(i int) error { calls[i](); return nil })
			}
			restart(func() string { return backups[max(0, len(backups)-1-d.random.IntN(4))] })
		}
		for _, backup := range slices.Clone(backups) {
			restart(func() string { return backup })
			d.checkWhatIsLeft()
		}
		if len(d.had) == 0 {
			t.Errorf("history %d read nothing", seed)
		}
	}
}
