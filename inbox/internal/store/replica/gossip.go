package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// Each machine tells each other one all that it knows of the map, the rosters and the settings as they meet, and after that whatever it learns.

// retellEvery makes up for any gossip that a full link has lost, and for a disk that has refused it.
const retellEvery = 10 * time.Second

var gossipChannel = mesh.Channel{Number: FreeChannels - 2}

// knowledge is never changed. Once there is later knowledge, changed is closed.
type knowledge struct {
	Chart
	notices map[int]core.Notice // of the groups whose seats have moved
	changed chan struct{}

	settings  map[int]mesh.Settings // by machine
	disputes  map[int]mesh.Settings // by machine, the largest that it last said of those in this one's reach
	agreement Agreement
	formats   [mesh.MaxMachines]uint8 // by each machine's own word
}

func (k *knowledge) roster(group int) core.Roster {
	if notice, moved := k.notices[group]; moved {
		return notice.Roster
	}
	return k.firstRoster(group)
}

// Counts has the most syncs that each group is known to have had, in any store. A machine takes them even from one
// whose map it refuses, and before any link to it, so that a store which another has replaced is held before it serves.
type Counts interface {
	Tell(groups int) []uint64
	Hear([]uint64)
	// Leaps has a value when the others must be told at once.
	Leaps() <-chan struct{}
}

type gossip struct {
	From    int
	Place   string              `json:",omitzero"`
	Chart   json.RawMessage     `json:",omitzero"` // unless it is the first
	Notices map[int]core.Notice `json:",omitzero"`
	Syncs   []uint64            `json:",omitzero"`
	Last    bool                `json:",omitzero"` // the chart's store has been replaced, so no news of its seats will follow

	Settings map[int]mesh.Settings `json:",omitzero"`
	Format   uint8                 `json:",omitzero"` // the seventh release tells none
}

// Changed returns a channel that is closed when the map, a roster or a setting changes.
func (h *Host) Changed() <-chan struct{} { return h.known.Load().changed }

// Place returns where sources reach a machine, or "" if it has not said.
func (h *Host) Place(machine int) string {
	if place := h.places[machine].Load(); place != nil {
		return *place
	}
	return ""
}

// Format returns the latest of the store's formats that every machine in the map has said it reads, or 0.
func (h *Host) Format() uint8 {
	k, format := h.known.Load(), uint8(kv.Format)
	for number, machine := range k.Machines {
		if number != h.config.Self && machine.State != plan.Removed {
			format = min(format, k.formats[number])
		}
	}
	return format
}

// Take keeps a chart if it is later than this machine's, and passes it on.
func (h *Host) Take(c Chart) error {
	if !h.learn(&c, gossip{From: fromFirstShard}) {
		return errors.New("this machine has the map of another store: " + copyFolder)
	}
	_ = h.save() // or else keepSaved says why
	return nil
}

// learn takes what is news, unless it comes with a chart that is another store's. Rosters are compared by their versions
// alone, since a shard that begins anew goes on from its last. The replicas themselves ignore those of other stores.
func (h *Host) learn(chart *Chart, news gossip) (belongs bool) {
	h.revise(func(next *knowledge) {
		if belongs = chart == nil || h.belongs(*chart, news.From); !belongs {
			return
		} else if chart != nil && chart.Version > next.Version {
			next.Chart = *chart
		}
		for group, told := range news.Notices {
			old := next.notices[group]
			if isNews := told.Roster.Version() > old.Roster.Version() || told.Roster == old.Roster && told.Settled && !old.Settled; isNews && next.fits(group, told.Roster) {
				next.notices[group] = told
			}
		}
		if h.takeHearsay(next, news); news.From != fromFirstShard {
			next.formats[news.From] = news.Format
		}
	})
	return belongs
}

// revise lets a change be made to a copy of what is known, and announces any difference.
func (h *Host) revise(change func(next *knowledge)) {
	h.learning.Lock()
	defer h.learning.Unlock()
	last := h.known.Load()
	next := &knowledge{Chart: last.Chart, notices: maps.Clone(last.notices), settings: maps.Clone(last.settings), changed: make(chan struct{})}
	next.disputes, next.formats = maps.Clone(last.disputes), last.formats
	change(next)
	if next.Version == last.Version && maps.Equal(next.notices, last.notices) && maps.Equal(next.settings, last.settings) && maps.Equal(next.disputes, last.disputes) &&
		next.formats == last.formats {
		return
	}
	next.agree(h.config.Settings)
	if h.known.Store(next); next.Version != last.Version {
		h.announce(next.Chart)
	}
	close(last.changed)
}

func (k *knowledge) fits(group int, r core.Roster) bool {
	return 0 <= group && group < len(k.First) && r.IsValid() && !slices.ContainsFunc(r[:], func(s raftlog.Seat) bool { return s.Machine >= mesh.MaxMachines })
}

func (h *Host) announce(c Chart) {
	if h.mesh.List(c.addresses()); h.config.OnChart != nil {
		h.config.OnChart(c)
	}
}

// gossipSince returns what is known now and was not in earlier notices.
func (h *Host) gossipSince(k *knowledge, earlier map[int]core.Notice) []byte {
	told := gossip{From: h.config.Self, Place: h.config.Place, Notices: maps.Clone(k.notices), Settings: k.agreement.Told, Format: kv.Format}
	maps.DeleteFunc(told.Notices, func(group int, notice core.Notice) bool { return notice == earlier[group] })
	if !k.IsFirst() {
		told.Chart = k.Encode()
	}
	if h.config.Counts != nil {
		told.Syncs = h.config.Counts.Tell(len(k.First))
	}
	encoded, _ := json.Marshal(told) // it has only numbers and text
	return encoded
}

func (h *Host) introduce() []byte { return h.gossipSince(h.known.Load(), nil) }

// hear reports whether gossip is about this machine's store.
func (h *Host) hear(encoded []byte) bool {
	var told gossip
	if json.Unmarshal(encoded, &told) != nil || told.From < 0 || told.From >= mesh.MaxMachines {
		return false
	} else if h.config.Counts != nil {
		h.config.Counts.Hear(told.Syncs)
	}
	var chart *Chart
	if told.Chart != nil {
		parsed, err := ParseChart(told.Chart)
		if chart = &parsed; err != nil {
			return false
		}
	} else {
		told.Notices = nil // no seat moves under a first map, so these are from a store whose map was deleted
	}
	if !h.learn(chart, told) {
		return false
	} else if told.Last {
		h.heardLast.Store(true)
	} else if told.From != h.config.Self {
		h.places[told.From].Store(&told.Place)
	}
	return true
}

// hearPublished takes only the counts from the machine at the inbox's address, unless its map says that this very machine
// has been removed. Even a map of the same store would be wrong for a copy of it that runs on other machines.
func (h *Host) hearPublished(encoded []byte) {
	var told gossip
	_ = json.Unmarshal(encoded, &told) // it then has nothing
	chart, err := ParseChart(told.Chart)
	if self := h.config.Self; err == nil && self < len(chart.Machines) && chart.Machines[self].State == plan.Removed && chart.Machines[self].Address == h.Address(self) {
		h.hear(encoded)
	} else if h.config.Counts != nil {
		h.config.Counts.Hear(told.Syncs)
	}
}

// spread passes on what this machine learns. It waits for no disk.
func (h *Host) spread(ctx context.Context) {
	retell, leaps := time.Tick(retellEvery), (<-chan struct{})(nil)
	if h.config.Counts != nil {
		leaps = h.config.Counts.Leaps()
	}
	for k := h.known.Load(); ; {
		var earlier map[int]core.Notice
		select {
		case <-k.changed:
			if !k.IsFirst() {
				earlier = k.notices
			}
		case <-retell:
		case <-leaps:
		case <-ctx.Done():
			return
		}
		k = h.known.Load()
		told := h.gossipSince(k, earlier)
		for _, machine := range k.Members() {
			h.mesh.Send(machine, gossipChannel, told)
		}
	}
}

func (h *Host) keepSaved(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		changed := h.Changed()
		if err := h.save(); err != nil {
			warnings.Do(func() { h.config.Logger.Warn("could not keep the map of machines", "error", err) })
		}
		select {
		case <-changed:
		case <-time.After(retellEvery):
		case <-ctx.Done():
			return
		}
	}
}

// save syncs all that this machine has learned so far.
func (h *Host) save() error {
	h.saving.Lock()
	defer h.saving.Unlock()
	k, c := h.known.Load(), h.config
	if k.Version != h.saved.Version {
		if err := c.KeepChart(k.Chart); err != nil {
			return err
		}
	}
	if !maps.Equal(k.notices, h.saved.notices) {
		encoded, _ := json.Marshal(k.notices) // it has only numbers
		if err := replaceFile(c.Files, c.Rosters, encoded); err != nil {
			return err
		}
	}
	if !maps.Equal(k.settings, h.saved.settings) {
		encoded, _ := json.Marshal(k.settings) // likewise
		if err := replaceFile(c.Files, c.settingsPath(), encoded); err != nil {
			return err
		}
	}
	h.saved = k
	return nil
}

// recall returns what a machine knows as it starts.
func (c Config) recall() (*knowledge, error) {
	k := &knowledge{Chart: c.Chart, notices: map[int]core.Notice{}, changed: make(chan struct{})}
	if err := c.Chart.check(); err != nil {
		return nil, err
	} else if c.Self < 0 || c.Self >= len(c.Chart.Machines) {
		return nil, errors.New("this machine is not in the map")
	}
	k.settings, k.disputes = c.recallSettings(), map[int]mesh.Settings{}
	k.agree(c.Settings)
	encoded, err := readFile(c.Files, c.Rosters)
	if errors.Is(err, fs.ErrNotExist) {
		return k, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &k.notices)
	}
	if err != nil || k.notices == nil {
		return nil, errors.Join(fmt.Errorf("%s cannot be read: delete it while the other machines run, and they will fill it", c.Rosters), err)
	}
	maps.DeleteFunc(k.notices, func(group int, notice core.Notice) bool { return !k.fits(group, notice.Roster) })
	return k, nil
}
