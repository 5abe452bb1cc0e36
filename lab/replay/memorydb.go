package replay

import "lanternpost/internal/base/kv"

// MemoryDB returns an empty database for an inbox that runs in simulated time.
func MemoryDB() kv.DB { return new(disk).open() }
