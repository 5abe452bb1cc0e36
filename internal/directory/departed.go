package directory

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// An exit that has left the consensus may still run, and hold circuits that need new legs. So relays remember it.
const departedMemory, mostDeparted = 30 * 24 * time.Hour, 4096

// departedFile holds a relay's departures, as JSON.
const departedFile = "departed-exits"

// departure is what a middle needs to dial an exit.
type departure struct {
	ID           keys.ID        `json:"id"`
	Addr         netip.AddrPort `json:"address"`
	CapacityKbit uint32         `json:"capacity_kbit"`
	At           time.Time      `json:"at"`
}

// departures returns those of v, oldest first, and the exits that doc is the first to leave out.
func (v *view) departures(doc *consensus.Document) (all []departure) {
	for _, d := range v.departed {
		if doc.Start.Sub(d.At) < departedMemory && doc.Lookup(d.ID) == nil {
			all = append(all, d)
		}
	}
	if before := v.newest().document(); before != nil {
		for _, line := range before.Relays {
			if line.Side == consensus.Exit && doc.Lookup(line.ID) == nil {
				all = append(all, departure{line.ID, line.Addr, line.CapacityKbit, doc.Start})
			}
		}
	}
	return all[max(len(all)-mostDeparted, 0):]
}

// DepartedExit finds an exit that a relay's tracker has seen leave the consensus. It never blocks.
func (t *Tracker) DepartedExit(id keys.ID) *consensus.Relay {
	for _, d := range t.view.Load().departed {
		if d.ID == id {
			return &consensus.Relay{ID: id, Addr: d.Addr, CapacityKbit: d.CapacityKbit, Side: consensus.Exit}
		}
	}
	return nil
}

// loadDeparted runs before the tracker holds a consensus.
func (t *Tracker) loadDeparted() error {
	if t.cfg.StateDir == "" {
		return nil
	}
	data, err := os.ReadFile(filepath.Join(t.cfg.StateDir, departedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	v := *t.view.Load()
	if err := json.Unmarshal(data, &v.departed); err != nil {
		return err
	}
	t.view.Store(&v)
	return nil
}

// saveDeparted comes before the saving of v's consensus, which replaces the last one to list them.
func (f *follower) saveDeparted(v *view) error {
	if slices.Equal(v.departed, f.savedDeparted) {
		return nil
	}
	data, err := json.Marshal(v.departed)
	if err == nil {
		err = config.WriteAtomic(filepath.Join(f.cfg.StateDir, departedFile), data, 0o600)
	}
	if err == nil {
		f.savedDeparted = v.departed
	}
	return err
}
