package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/journal"
)

const (
	failover = 3 * time.Second // until a shard gives receipts again
	moving   = 2 * failover    // until every source gets them again
	// zoneFailover replaces failover when a whole zone is lost.
	zoneFailover = 5 * time.Second
	// A shard with a crowd of sources has some that need not move, unless a victim led it or had most of all sources.
	crowd = 12

	// Erasing is twice the manual's "about 10 s".
	Erasing = 20 * time.Second
	// Searches names the count that only a replicated inbox's record has.
	Searches = "searches that found text just deleted"
	// Probes names the count without which small shards are not timed.
	Probes = "writes to every shard"
)

// episode lasts from a fault that struck current replicas until the next such fault.
type episode struct {
	journal.Event // its Number counts the victims' sources, and its Numbers are the shards that they led, if they fell silent
	victims       map[string]bool
	whole         bool                     // all the victims are those of one zone, or of one change
	current       time.Time                // when all replicas were that again
	silence       time.Duration            // the longest of any shard with a crowd
	waits         map[string]time.Duration // each stream's longest
}

func newEpisode(struck journal.Event, current time.Time) *episode {
	return &episode{Event: struck, victims: map[string]bool{struck.Host: true}, whole: isWhole(struck.Text), current: current, waits: map[string]time.Duration{}}
}

// isOne reports whether the inbox promises to bear it as one fault: that of a machine or of a zone, or a change of machines.
func (e *episode) isOne() bool { return len(e.victims) == 1 || e.whole }

func isWhole(name string) bool {
	return name == journal.Growing || name == journal.Shrinking || strings.HasPrefix(name, journal.ZoneLost)
}

// limits returns the times until a shard gives receipts again, and until every source gets them.
func (e *episode) limits() (shards, sources time.Duration) {
	if strings.HasPrefix(e.Text, journal.ZoneLost) {
		return zoneFailover, zoneFailover + failover
	}
	return failover, moving
}

type episodes []*episode

// blame returns the episode in which most of a wait fell, or nil if several machines were out during any of it.
func (all episodes) blame(wait span) (blamed *episode) {
	for _, e := range all {
		if !e.isOne() && e.Time.Before(wait.to) && wait.from.Before(e.current.Add(moving)) {
			return nil
		} else if e.Time.Before(wait.from.Add(wait.to.Sub(wait.from) / 2)) {
			blamed = e
		}
	}
	return blamed
}

// fitSince returns when a machine last became able to learn what is deleted, as far as the faults before a time go.
func (all episodes) fitSince(host string, before time.Time) (since time.Time) {
	for _, e := range all {
		if e.Time.Before(before) && (e.victims[host] || !e.isOne()) {
			since = e.current
		}
	}
	return since
}

// replicas checks what only a replicated inbox promises.
func (v Verdict) replicas(events []journal.Event) {
	if !slices.ContainsFunc(events, func(e journal.Event) bool { return e.Kind == journal.AllCurrent || e.Kind == journal.NotCurrent }) {
		return
	}
	all := episodes{newEpisode(journal.Event{Text: "no fault"}, time.Time{})}
	for _, e := range events {
		switch last := all[len(all)-1]; {
		case e.Kind == journal.Struck && last.current.Equal(never):
			last.victims[e.Host], last.whole = true, last.whole && e.Text == last.Text
			last.Number, last.Numbers = last.Number+e.Number, slices.Concat(last.Numbers, e.Numbers)
		case e.Kind == journal.Struck:
			all = append(all, newEpisode(e, never))
		case e.Kind == journal.AllCurrent && last.current.Equal(never):
			last.current = e.Time
			v.most("longest ms until all replicas were current", e.Time.Sub(e.Began))
		case e.Kind == journal.AllCurrent && last.Time.IsZero(): // the load has warmed up
			last.Time = e.Time
		case e.Kind == journal.NotCurrent:
			v.broke(Stuck, e, "the replicas do not become current: %s", e.Text)
		}
	}
	v.waits(events, all)
	v.stalls(events, all)
	v.pages(events)
	v.erasure(events, all)
}

func (v Verdict) most(name string, d time.Duration) {
	v.Counts[name] = max(v.Counts[name], int(d.Milliseconds()))
}

// waits finds each episode's longest silence of each shard, and longest wait of each source.
func (v Verdict) waits(events []journal.Event, all episodes) {
	type message struct {
		stream string
		number uint64
	}
	shards, sent, heard := map[string]int{}, map[message]time.Time{}, map[int]time.Time{}
	for _, e := range events {
		if e.Kind == journal.Read {
			shards[e.Stream] = e.Shard
		}
	}
	sizes := map[int]int{}
	for _, shard := range shards {
		sizes[shard]++
	}
	for _, e := range events {
		m, shard := message{e.Stream, e.Number}, shards[e.Stream]
		began, waiting := sent[m]
		if e.Kind == journal.Sent && e.Name == "" && !waiting {
			sent[m] = e.Time
		}
		if e.Kind != journal.Saved || e.Name != "" || !waiting {
			continue
		}
		if fault := all.blame(span{began, e.Time}); fault != nil {
			fault.waits[e.Stream] = max(fault.waits[e.Stream], e.Time.Sub(began))
		}
		if heard[shard].After(began) {
			began = heard[shard]
		}
		if fault := all.blame(span{began, e.Time}); fault != nil && sizes[shard] >= crowd && !slices.Contains(fault.Numbers, uint64(shard)) {
			fault.silence = max(fault.silence, e.Time.Sub(began))
		}
		heard[shard] = e.Time
		delete(sent, m)
	}
	for _, fault := range all {
		v.judgeWaits(fault, len(shards))
	}
}

// judgeWaits knows how many sources the victim had, but not which. So that many may take the time to move,
// and a shard may be silent for as long if the victim had most of them.
func (v Verdict) judgeWaits(fault *episode, sources int) {
	var longest time.Duration
	failover, moving := fault.limits()
	moved, late, connected := 0, 0, int(fault.Number)
	for _, wait := range fault.waits {
		if longest = max(longest, wait); wait > failover {
			moved++
		}
		if wait > moving {
			late++
		}
	}
	if longest == 0 {
		return
	}
	v.most("longest ms of a source's wait: "+fault.Text, longest)
	if fault.silence > failover && 2*connected <= sources {
		v.broke(SlowFailover, fault.Event, "%s: a shard gave no receipt for %.1f s", fault.Text, fault.silence.Seconds())
	} else if moved > connected {
		v.broke(SlowFailover, fault.Event, "%s: %d sources waited over %v, and the machine had %d", fault.Text, moved, failover, connected)
	}
	if late > 0 {
		v.broke(SlowMove, fault.Event, "%s: %d sources waited for up to %.1f s, and the machine had %d", fault.Text, late, longest.Seconds(), connected)
	}
}

// isOut reports whether a machine was struck, catching up or removed during a span.
func (all episodes) isOut(host string, within span) (out bool) {
	for _, e := range all {
		if e.victims[host] && e.Time.Before(within.to) {
			out = within.from.Before(e.current) || e.Text == journal.Shrinking
		}
	}
	return out
}

// stalls demands that every shard soon takes writes at each machine that is not out, unless several are.
func (v Verdict) stalls(events []journal.Event, all episodes) {
	for _, e := range events {
		if e.Kind != journal.Probed {
			continue
		}
		v.Counts[Probes]++
		stall := e.Time.Sub(e.Began)
		start := span{e.Began, e.Began.Add(min(stall, moving))} // a fault that came later is no excuse
		fault := all.blame(start)
		if fault == nil || all.isOut(e.Host, start) {
			continue
		}
		failover, _ := fault.limits()
		if v.most("longest ms of a write at another machine: "+fault.Text, stall); stall > failover {
			v.broke(SlowFailover, fault.Event, "%s: a write at %s took %.1f s", fault.Text, e.Host, stall.Seconds())
		}
	}
}

// pages demands that a stream's list has each message that had a receipt and was still unread, and none that had been deleted.
func (v Verdict) pages(events []journal.Event) {
	type life struct{ saved, read, deleted time.Time }
	streams, unacked := map[string]map[uint64]*life{}, map[int][]*life{}
	of := func(stream string, number uint64) *life {
		if streams[stream] == nil {
			streams[stream] = map[uint64]*life{}
		}
		if streams[stream][number] == nil {
			streams[stream][number] = &life{never, never, never}
		}
		return streams[stream][number]
	}
	for _, e := range events {
		switch {
		case e.Name != "":
		case e.Kind == journal.Saved:
			of(e.Stream, e.Number).saved = e.Time
		case e.Kind == journal.Read:
			l := of(e.Stream, e.Number)
			l.read, unacked[e.Shard] = e.Time, append(unacked[e.Shard], l)
		case e.Kind == journal.Acknowledged:
			for _, l := range unacked[e.Shard] {
				if e.Text == journal.AndDeleted {
					l.deleted = e.Time
				}
			}
			delete(unacked, e.Shard)
		case e.Kind == journal.Listed:
			v.Counts["lists of a stream checked"]++
			for number, l := range streams[e.Stream] {
				if listed := slices.Contains(e.Numbers, number); listed && l.deleted.Before(e.Began) {
					v.broke(Stale, e, "%s lists message %d, which was deleted %v before", e.Peer, number, e.Began.Sub(l.deleted))
				} else if !listed && l.saved.Before(e.Began) && l.read.Equal(never) {
					v.broke(Stale, e, "%s leaves out message %d, which was saved %v before", e.Peer, number, e.Began.Sub(l.saved))
				}
			}
		}
	}
}

func (v Verdict) erasure(events []journal.Event, all episodes) {
	for _, e := range events {
		if e.Kind != journal.Searched || e.Number == 0 {
			continue
		}
		v.Counts[Searches]++
		kept := min(e.Time.Sub(e.Began), e.Time.Sub(all.fitSince(e.Host, e.Time)))
		if v.most("longest ms for which a replica kept deleted text", kept); kept > Erasing {
			v.broke(Unerased, e, "%s holds %s, %.0f s after its deletion", e.Name, e.Text, e.Time.Sub(e.Began).Seconds())
		}
	}
}

// Erased demands that each machine's latest search began after a time, and found no deleted text.
func Erased(events []journal.Event, after time.Time) error {
	latest := map[string]journal.Event{}
	for _, e := range events {
		if e.Kind == journal.Searched {
			latest[e.Host] = e
		}
	}
	for host, e := range latest {
		if e.Number > 0 {
			return fmt.Errorf("%s: %s still holds %s", Unerased, e.Name, e.Text)
		} else if e.Time.Before(after) {
			return fmt.Errorf("%s: %s has not been searched again", Unerased, host)
		}
	}
	return nil
}
