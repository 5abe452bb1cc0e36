//go:build !linux

package relay

import "time"

// Only Linux lets an exit pace its TCP connections.

func (kernelConn) outlast(time.Duration)      {}
func (kernelConn) SetPacingRate(float64)      {}
func (kernelConn) Path() (time.Duration, int) { return 0, 0 }
func (kernelConn) SetReceiveWindow(int)       {}
