//go:build !linux

package replica

import "time"

func (world) Uptime() time.Duration { return 0 }
