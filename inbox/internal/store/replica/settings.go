package replica

import (
	"encoding/json"
	"maps"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/mesh"
)

// The largest of all the machines' settings are in force, so each machine passes on what it knows of the others'.
// Only a machine itself can lower its own. What others say of it may be old, so that is kept only while it is out of reach.

// settingsName is beside the rosters.
const settingsName = "limits.json"

// Agreement is what one machine knows of all the machines' settings. It is never changed.
type Agreement struct {
	Largest mesh.Settings
	// Told has those of the machines in the map, by number. Unknown lists the others, but for those that have yet to join.
	Told    map[int]mesh.Settings
	Unknown []int
}

// Agreement returns the latest. It has what a machine knows before any of that machine's messages is used.
func (h *Host) Agreement() *Agreement { return &h.known.Load().agreement }

func (k *knowledge) agree(own mesh.Settings) {
	k.agreement = Agreement{Largest: own, Told: map[int]mesh.Settings{}}
	for _, machine := range k.Members() {
		k.agreement.Largest = largerOf(k.agreement.Largest, k.disputes[machine])
		if told, known := k.settings[machine]; known {
			k.agreement.Told[machine], k.agreement.Largest = told, largerOf(k.agreement.Largest, told)
		} else if k.Machines[machine].State != plan.Joining {
			k.agreement.Unknown = append(k.agreement.Unknown, machine)
		}
	}
}

func largerOf(a, b mesh.Settings) mesh.Settings {
	for i := range a {
		a[i] = max(a[i], b[i])
	}
	return a
}

// takeSettings takes a machine's own word.
func (h *Host) takeSettings(machine int, told mesh.Settings) {
	h.revise(func(next *knowledge) {
		if known, heard := next.settings[machine]; told != h.config.Settings && (!heard || known != told) {
			h.config.Logger.Warn("a machine has another retention, time_step, quota, capacity or new_sources, so the largest of each is in force", "peer", machine+1)
		}
		next.settings[machine] = told
	})
}

// takeHearsay is part of a revision. A link may be to a process that has since been replaced, as after a pause of this one.
// So more than a machine in reach has said counts too, for as long as another says so.
func (h *Host) takeHearsay(next *knowledge, news gossip) {
	if news.Settings != nil {
		delete(next.disputes, news.From)
	}
	for machine, told := range news.Settings {
		switch larger := largerOf(next.settings[machine], told); {
		case machine < 0 || machine >= len(next.Machines) || machine == h.config.Self || machine == news.From && h.Reaches(machine):
		case !h.Reaches(machine):
			next.settings[machine] = larger
		case larger != next.settings[machine] && next.Machines[machine].State != plan.Removed:
			next.disputes[news.From] = largerOf(next.disputes[news.From], told)
		}
	}
}

func (c Config) settingsPath() string {
	return c.Files.PathJoin(c.Files.PathDir(c.Rosters), settingsName)
}

// recallSettings knows only this machine's own if the file is missing or cannot be read, which deletes nothing.
func (c Config) recallSettings() map[int]mesh.Settings {
	all, kept := map[int]mesh.Settings{}, map[int]mesh.Settings{}
	if encoded, err := readFile(c.Files, c.settingsPath()); err == nil && json.Unmarshal(encoded, &kept) == nil {
		maps.Copy(all, kept)
	}
	maps.DeleteFunc(all, func(machine int, _ mesh.Settings) bool { return machine < 0 || machine >= len(c.Chart.Machines) })
	all[c.Self] = c.Settings
	return all
}
