package replica

import (
	"cmp"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
)

const (
	// changeBytes is the memory of each of core.Limits.Changes.
	changeBytes = 64
	// Logs are cut late only if they then take at most one part in logsDiskPart of the free disk.
	logsDiskPart = 32
)

// share returns the memory of a replica's state, and its limits. A replica keeps those while it runs,
// so the machine leaves room for as many again as it has or should have.
func (c Config) share(chart Chart, held int) (memory int64, limits core.Limits) {
	const whole, mostParts = 4, 4
	groups, machines := len(chart.First), len(chart.Members())
	held = max(held, (3*groups+machines-1)/machines)
	sharers := int64(min(groups, 2*held))
	limits, parts := core.DefaultLimits, min(max(1, held/whole), mostParts) // many logs are shorter, since they are in memory too
	limits.Cut, limits.Keep = limits.Cut/parts, limits.Keep/parts
	if each := c.LogMemory / sharers; each > 0 && each < MaxLogMemory {
		part := func(limit int) int { return int(int64(limit) * each / MaxLogMemory) }
		limits.Cut, limits.Keep = min(limits.Cut, part(core.DefaultLimits.Cut)), min(limits.Keep, part(core.DefaultLimits.Keep))
		limits.Changes = part(limits.Changes)
	}
	limits.Cut = max(limits.Cut, c.latestCut(limits, sharers))
	return min(c.Memory/sharers, embedded.MaxMemory), cmp.Or(c.limits, limits)
}

// latestCut returns the longest for which there is room. Each cut writes the state's rows to its files, though most would soon have been deleted.
func (c Config) latestCut(limits core.Limits, sharers int64) int {
	disk, _ := c.Files.GetDiskUsage(c.Files.PathDir(c.Rosters)) // or else it has no room
	memory := c.LogMemory/sharers - int64(limits.Keep+changeBytes*limits.Changes)
	return int(min(int64(core.DefaultLimits.Cut), int64(limits.Keep*3/4), memory, int64(disk.AvailBytes/logsDiskPart)/sharers))
}
