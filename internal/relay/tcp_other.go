//go:build !linux

package relay

import (
	"time"

	"lanternpost/internal/base/clock"
)

// Only Linux lets an exit pace its TCP connections.

func (*socketBudget) startSmall(uintptr) {}

func (kernelConn) budgeted(conn TCPConn, _ *socketBudget) TCPConn { return conn }

func (c kernelConn) outlasting(time.Duration) TCPConn  { return c }
func (kernelConn) SetPacingRate(float64)               {}
func (kernelConn) Path() (time.Duration, int)          { return 0, 0 }
func (kernelConn) Queue() (time.Duration, bool, int64) { return clock.Never, false, 0 }
func (kernelConn) SetReceiveWindow(int)                {}
