package replica

import (
	"encoding/json"
	"maps"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/mesh"
)

// The largest of all the machines' settings are in force, so each machine passes on what it knows of the others'.
// Only a machine itself can lower its own. What others say of it may be old, and counts only while it is out of reach.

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

// takeHearsay is part of a revision.
func (h *Host) takeHearsay(next *knowledge, hearsay map[int]mesh.Settings) {
	for machine, told := range hearsay {
		if 0 <= machine && machine < len(next.Machines) && machine != h.config.Self && !h.Reaches(machine) {
			next.settings[machine] = largerOf(next.settings[machine], told)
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
