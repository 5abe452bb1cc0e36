//go:build !linux

package config

import "time"

// Booted returns zero, since only Linux is asked when the machine started.
func Booted() time.Time { return time.Time{} }
