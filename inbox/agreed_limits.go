package inbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/base/config"
)

// limitsFile has what each other machine last said, so that a limit does not tighten while its machine is away.
const limitsFile = storeDir + "/limits.json"

// limitNames are the settings that decide what is kept or refused, in the order of mesh.Settings.
var limitNames = [len(mesh.Settings{})]string{"retention", "time_step", "quota", "capacity", "new_sources"}

// Limits are the settings in force in a replicated inbox. Each is the largest that any of its machines has, which keeps and accepts the most.
type Limits struct {
	// RetentionSeconds is 0 if messages are kept until they are deleted, and Capacity if only the disks limit it.
	RetentionSeconds float64 `json:"retention_seconds"`
	TimeStepSeconds  float64 `json:"time_step_seconds"`
	Quota            int64   `json:"quota"`
	Capacity         int64   `json:"capacity"`
	// Smaller lists, by the name of a setting, the peers that have less than is in force.
	Smaller map[string][]string `json:"smaller,omitzero"`
}

// agreedLimits follows the machines' settings.
type agreedLimits struct {
	config  Config
	inForce atomic.Pointer[mesh.Settings]

	mu       sync.Mutex
	machines plan.Map
	told     map[int]mesh.Settings // by number
}

func (c Config) settings() mesh.Settings {
	own := c.limits()
	return mesh.Settings{int64(own.Retention), int64(own.TimeStep), own.Quota, own.Capacity, own.Hourly}
}

func (c Config) loadAgreedLimits(m plan.Map, self int) (*agreedLimits, error) {
	a, path := &agreedLimits{config: c, told: map[int]mesh.Settings{}}, filepath.Join(c.Dir, limitsFile)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &a.told)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) || a.told == nil {
		return nil, errors.Join(fmt.Errorf("%s cannot be read: delete it while the other machines run, and they will fill it", path), err)
	}
	maps.DeleteFunc(a.told, func(number int, _ mesh.Settings) bool { return number < 0 || number >= len(m.Machines) })
	a.told[self] = c.settings()
	a.follow(m)
	return a, nil
}

// follow forgets the settings of the machines that have been removed.
func (a *agreedLimits) follow(m plan.Map) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.machines = m
	maps.DeleteFunc(a.told, func(number int, _ mesh.Settings) bool {
		return number < len(m.Machines) && m.Machines[number].State == plan.Removed
	})
	a.agree()
}

func (a *agreedLimits) agree() {
	largest := a.config.settings()
	for _, other := range a.told {
		for i := range largest {
			largest[i] = max(largest[i], other[i])
		}
	}
	a.inForce.Store(&largest)
}

// hear is told a machine's settings before anything else from it.
func (a *agreedLimits) hear(machine int, settings mesh.Settings) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if known, heard := a.told[machine]; heard && known == settings {
		return
	}
	a.told[machine] = settings
	if a.agree(); settings != a.config.settings() {
		a.config.Logger.Warn("a machine has another retention, time_step, quota, capacity or new_sources, so the largest of each is in force", "peer", machine+1)
	}
	text, _ := json.Marshal(a.told) // it has only numbers
	if err := config.WriteAtomic(filepath.Join(a.config.Dir, limitsFile), text, 0o600); err != nil {
		a.config.Logger.Warn("could not note another machine's settings", "error", err)
	}
}

// raise is store.Options.Raise.
func (a *agreedLimits) raise(own store.Limits) store.Limits {
	s := a.inForce.Load()
	own.Retention, own.TimeStep, own.Quota, own.Capacity, own.Hourly = time.Duration(s[0]), time.Duration(s[1]), s[2], s[3], s[4]
	return own
}

func (a *agreedLimits) describe() Limits {
	a.mu.Lock()
	defer a.mu.Unlock()
	inForce := a.raise(store.Limits{})
	all := Limits{TimeStepSeconds: inForce.TimeStep.Seconds(), Quota: inForce.Quota}
	if inForce.Retention != math.MaxInt64 {
		all.RetentionSeconds = inForce.Retention.Seconds()
	}
	if inForce.Capacity != math.MaxInt64 {
		all.Capacity = inForce.Capacity
	}
	smaller := map[string][]string{}
	for place, peer := range a.machines.Machines {
		for i, name := range limitNames {
			if told, heard := a.told[place]; heard && told[i] < a.inForce.Load()[i] {
				smaller[name] = append(smaller[name], peer.Address)
				all.Smaller = smaller
			}
		}
	}
	return all
}
