package onion

import "time"

// Nobody can tell a slow peer from a dead one in time, so silence ends a circuit only at its lease.
const (
	// Lease is how long a client waits for an answer from its exit before the circuit ends.
	Lease = 5 * time.Minute
	// Renewal is the longest that a client leaves a circuit without a frame. Any frame, on any leg, renews it.
	Renewal = 3 * time.Minute
	// Hold is how long an entry and an exit keep a circuit after its client's last frame.
	// A client that begins to wait just as its renewal is due still gets its whole Lease.
	Hold = Lease + Renewal
)
