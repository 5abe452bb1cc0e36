package sourceside

import (
	"context"
	"net"
	"time"
)

// Dial opens a fresh circuit to the inbox. The context covers only the dial.
type Dial func(context.Context) (net.Conn, error)

// DialAt is a Dial that is told the inbox's HOST:PORT, which may change.
type DialAt func(ctx context.Context, hostPort string) (net.Conn, error)

// Route is how a stream reaches its inbox. Only Dial is required.
type Route struct {
	Dial DialAt
	// SecondExit may be nil.
	SecondExit *SecondExit
	// Listed waits for a consensus, and returns its prekeys and the network's time.
	Listed func(context.Context) (prekeys [][]byte, now time.Time, err error)
	// NoEarlyData makes every connection wait for its handshake.
	NoEarlyData bool
	// KeepAlive is how long the inbox may be quiet before it is pinged. Zero is never.
	KeepAlive time.Duration
	Sleep     *Sleep
	// Resumed says that an earlier run may have sent messages beyond the state's Saved, and files.
	Resumed bool
}
