//go:build !linux

package tcp

// Other systems are left to their own detection of such paths.
func setMaxSegment(uintptr, int) {}
