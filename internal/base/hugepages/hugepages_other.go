//go:build !linux

package hugepages

func advise(int) {}

func collapseProgram() {}

func installed() int64 { return 0 }
