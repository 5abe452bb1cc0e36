//go:build !unix

package inbox

func depthOnOwnDisk(_, _ string) (depth int, own bool) { return 0, false }

func areApart(_, _ string) bool { return false }
