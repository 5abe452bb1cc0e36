//go:build !linux

package threads

import "time"

// Machine would follow how busy the process's CPUs are, but this system does not say.
type Machine struct{}

// Busy returns zero.
func (*Machine) Busy(time.Time) float64 { return 0 }

// Full returns false.
func (*Machine) Full() bool { return false }
