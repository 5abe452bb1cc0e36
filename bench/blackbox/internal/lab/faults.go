//go:build linux

package lab

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
)

var (
	kill    = fault.Kind{Begin: scenario.Kill, End: scenario.Restart}
	stop    = fault.Kind{Begin: fault.Stop, End: scenario.Restart}
	pause   = fault.Kind{Begin: scenario.Pause, End: scenario.Resume}
	cut     = fault.Kind{Begin: scenario.Cut, End: scenario.Heal}
	restore = fault.Kind{Begin: scenario.Kill, End: scenario.Restore}
	wipe    = fault.Kind{Begin: scenario.Kill, End: scenario.Wipe}

	faultNames = map[fault.Kind]string{kill: "kill", stop: "stop", pause: "pause", cut: "cut", restore: "old disk", wipe: "empty disk"}
)

// schedule draws every host's faults from the seed, so all machines have the same.
func (p *Plan) schedule() (episodes []fault.Episode) {
	deck := func(role Role) (hosts []int) {
		for _, h := range With(p.Hosts, role) {
			hosts = append(hosts, slices.Index(p.Hosts, h))
		}
		return hosts
	}
	storm := fault.Storm{
		Count: int(p.For / max(p.Gap, time.Millisecond)), Length: p.For, Kinds: []fault.Kind{kill, stop, pause, cut, restore, wipe},
		Authorities: deck(Authority),
		Allow: func(e fault.Episode) bool {
			return p.mayStrike(e) && (p.Restores == 0 || !p.Hosts[e.Host].restored())
		},
		Lasts: func(rng *rand.Rand) time.Duration {
			if rng.IntN(12) == 0 { // long enough to be delisted, and for a client to give up
				return time.Duration(rng.Float64() * float64(40*time.Second))
			}
			return time.Duration(rng.Float64() * float64(5*time.Second))
		},
	}
	if p.Harsh {
		storm.Kinds = append(storm.Kinds, powerCut, powerCut, fullDisk, startOnFullDisk, starve, narrow, swallow, garble)
	}
	if p.Clocks {
		storm.Kinds = append(storm.Kinds, wrongClock, wrongClock)
	}
	for _, role := range []Role{Entry, Middle, Middle, Exit, Authority, Inbox, Source, Proxy} {
		if hosts := deck(role); hosts != nil {
			storm.Decks = append(storm.Decks, hosts)
		}
	}
	rng, add := rand.New(rand.NewPCG(p.Seed, 0)), func(e fault.Episode) { episodes = append(episodes, e) }
	_ = storm.Draw(rng, add) // as many as there is room for
	if p.Restores > 0 {
		storm.Count, storm.Decks, storm.Allow = 2*p.Restores, [][]int{deck(Inbox)[1:]}, p.mayStrike
		storm.Kinds = []fault.Kind{kill, kill, kill, kill, restore, restore, restore, wipe}
		storm.Lasts = func(rng *rand.Rand) time.Duration { return time.Duration(rng.Int64N(int64(time.Second))) }
		_ = storm.Draw(rng, add)
	}
	slices.SortFunc(episodes, func(a, b fault.Episode) int { return cmp.Compare(a.From, b.From) })
	return episodes
}

// restored reports whether the host is the second inbox.
func (h *Host) restored() bool { return h == With(h.plan.Hosts, Inbox)[1] }

// mayStrike spares the exits and proxies for the first third, so that no SOCKS connection may
// break then. The first inbox never loses its store.
func (p *Plan) mayStrike(e fault.Episode) bool {
	switch h := p.Hosts[e.Host]; {
	case e.Kind == cut && !p.Alone():
		return false
	case hardships[e.Kind].strikes != nil && !hardships[e.Kind].strikes(h):
		return false
	case hardships[e.Kind].bearable:
		return true
	case h.Role == Exit || h.Role == Proxy:
		return e.From >= p.For/3
	case h.Role == Inbox && e.LosesDisk():
		return h.restored()
	}
	return true
}

// Storm plays what is still to come of a machine's faults, and returns once all are mended.
func (p *Plan) Storm(machine int, start time.Time) error {
	if p.Replicas > 0 {
		return p.tryReplicas(start)
	}
	late, schedule := time.Since(start), p.schedule()
	play := func(h *Host) error {
		for _, e := range schedule {
			if p.Hosts[e.Host] == h && e.From >= late && e.From < p.For {
				time.Sleep(time.Until(start.Add(e.From)))
				if err := h.suffer(e.Kind, start.Add(e.To)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	time.Sleep(time.Until(start))
	var hosts errgroup.Group
	for _, h := range p.On(machine) {
		hosts.Go(func() error { return errors.Join(h.backUpOnce(), play(h)) })
	}
	time.Sleep(time.Until(start.Add(p.For)))
	return hosts.Wait()
}

func (h *Host) do(action scenario.Action) error { return h.Apply(scenario.Fault{Action: action}) }

// backUpOnce makes the first old disk. Each kill makes a newer one.
func (h *Host) backUpOnce() error {
	if _, err := os.Stat(h.Backup); err == nil {
		return nil
	}
	return h.copyDisk(time.Now())
}

// copyDisk makes a backup of the disk as it has been since a time.
func (h *Host) copyDisk(since time.Time) error {
	err := h.do(scenario.Backup)
	if h.restored() {
		h.noteOfStore(journal.Event{Kind: journal.BackedUp, Backup: uint64(h.backups) + 1, Began: since})
	}
	return err
}

// noteOfStore records an event of the second inbox's one shard.
func (h *Host) noteOfStore(e journal.Event) {
	e.Shard = 1
	h.Log.Add(e)
}

// backUp makes a newer old disk. A host of Options.Restores keeps the earlier ones too.
func (h *Host) backUp(since time.Time) error {
	if h.plan.Restores > 0 && h.restored() {
		if _, err := os.Stat(h.Disk); errors.Is(err, fs.ErrNotExist) { // it was struck before it could begin a new store
			return nil
		}
		h.backups++
		h.Backup = h.backupPath(h.backups)
	}
	return h.copyDisk(since)
}

// loseStore has a host of Options.Restores go back to any of its backups, and half of the time to one of the last three, so that
// a source can name what is gone. The store that it gives up is set aside as one more, so that a later restore can go forwards.
func (h *Host) loseStore(kind fault.Kind) error {
	h.restores++
	rng, stopped := rand.New(rand.NewPCG(h.plan.Seed, h.restores)), time.Now()
	chosen := rng.IntN(h.backups + 1)
	if rng.IntN(2) == 0 {
		chosen = max(0, h.backups-rng.IntN(3))
	}
	loss := journal.Event{Kind: journal.DiskLost}
	if kind == restore {
		loss.Backup = uint64(chosen) + 1
	}
	h.noteOfStore(loss)
	if h.plan.Restores == 0 {
		return nil
	}
	err := h.backUp(stopped)
	h.Backup = h.backupPath(chosen)
	return err
}

// beginIfEmpty gives up the second inbox's store if that is lost, as its operator would.
func (h *Host) beginIfEmpty() {
	if _, err := os.Stat(h.Disk); errors.Is(err, fs.ErrNotExist) {
		_, _ = h.operate("resume", "--empty") // or else the start fails, which is recorded
	}
}

// resumeIfRestored lets one life of the second inbox serve from a copy. A hold of the first stays, and so shows as a fault.
func (h *Host) resumeIfRestored(life *fault.Process) {
	remote := inbox.NewRemote("http://"+h.SecondAddress(), h.plan.Token())
	defer remote.Close()
	for served := false; !served; {
		select {
		case <-life.Gone():
			return
		case <-time.After(time.Second / 20):
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		started := journal.Event{Kind: journal.Started, Began: time.Now()}
		status, err := remote.Status(ctx)
		if served = err == nil && status.Held == nil; served {
			h.Log.Add(started)
		} else if err == nil {
			started.Text = status.Held.Cause.String()
			h.Log.Add(started)
			_ = remote.Resume(ctx, inbox.WentBackSendReplies, status.Held.AsOf) // or else the next round does
		}
		cancel()
	}
}

// struck records a fault, and returns a function that records its end.
func (h *Host) struck(name string) func() {
	h.Log.Add(journal.Event{Kind: journal.Struck, Text: name})
	return func() { h.Log.Add(journal.Event{Kind: journal.Mended, Text: name}) }
}

func (h *Host) suffer(kind fault.Kind, until time.Time) error {
	if hardship, known := hardships[kind]; known {
		return hardship.play(h, string(kind.Begin), until)
	}
	defer h.struck(faultNames[kind])()
	return h.during(kind, func() error {
		defer func() { time.Sleep(time.Until(until)) }()
		switch {
		case kind == kill:
			return h.backUp(time.Now())
		case kind.LosesDisk() && h.restored():
			return h.loseStore(kind)
		case kind.LosesDisk():
			h.Log.Add(journal.Event{Kind: journal.DiskLost})
		}
		return nil
	})
}

// during takes some steps between a fault's beginning and its end.
func (h *Host) during(kind fault.Kind, steps ...func() error) error {
	err := h.do(kind.Begin)
	if errors.Is(err, fault.ErrOutlived) {
		h.Log.Add(journal.Event{Kind: journal.Crashed, Text: err.Error()})
		err = nil
	}
	return errors.Join(err, inTurn(steps), h.do(kind.End))
}

func inTurn(steps []func() error) (errs error) {
	for _, step := range steps {
		errs = errors.Join(errs, step())
	}
	return errs
}
