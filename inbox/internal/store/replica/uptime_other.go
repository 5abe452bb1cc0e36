//go:build !linux

package replica

import "time"

var started = time.Now()

func (world) Uptime() time.Duration { return time.Since(started) }
