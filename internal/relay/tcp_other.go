//go:build !linux

package relay

import (
	"net"

	"lanternpost/internal/base/clock"
)

// Only Linux lets an exit pace its TCP connections.

func paceSocket(*net.TCPConn, float64) {}

type receiveWindow struct{}

func (*receiveWindow) follow(*net.TCPConn, clock.Time, float64) {}
