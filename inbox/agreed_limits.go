package inbox

import (
	"math"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/mesh"
)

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

func (c Config) settings() mesh.Settings {
	own := c.limits()
	return mesh.Settings{int64(own.Retention), int64(own.TimeStep), own.Quota, own.Capacity, own.Hourly}
}

// raiseLimits deletes nothing by age while any machine's retention is unknown.
func raiseLimits(own store.Limits, agreed *replica.Agreement) store.Limits {
	s := agreed.Largest
	own.Retention, own.TimeStep = max(own.Retention, time.Duration(s[0])), max(own.TimeStep, time.Duration(s[1]))
	own.Quota, own.Capacity, own.Hourly = max(own.Quota, s[2]), max(own.Capacity, s[3]), max(own.Hourly, s[4])
	if len(agreed.Unknown) > 0 {
		own.Retention = math.MaxInt64
	}
	return own
}

func describeInForce(inForce store.Limits) Limits {
	limits := Limits{TimeStepSeconds: inForce.TimeStep.Seconds(), Quota: inForce.Quota}
	if inForce.Retention != math.MaxInt64 {
		limits.RetentionSeconds = inForce.Retention.Seconds()
	}
	if inForce.Capacity != math.MaxInt64 {
		limits.Capacity = inForce.Capacity
	}
	return limits
}

// describeLimits fills in the limits, and a notice for each machine that the retention waits for.
func (all *Replication) describeLimits(host *replica.Host) {
	agreed := host.Agreement()
	all.Limits = describeInForce(raiseLimits(store.Limits{}, agreed))
	smaller := map[string][]string{}
	for number, peer := range host.Map().Machines {
		for i, name := range limitNames {
			if told, heard := agreed.Told[number]; heard && told[i] < agreed.Largest[i] {
				smaller[name] = append(smaller[name], peer.Address)
				all.Limits.Smaller = smaller
			}
		}
	}
	for _, number := range agreed.Unknown {
		if agreed.Largest[0] != math.MaxInt64 {
			all.Notices = append(all.Notices, host.Address(number)+" has a retention that no running machine knows, so nothing is deleted by age until it returns or is removed")
		}
	}
}
