//go:build !unix

package inbox

func isMountPoint(string) bool { return false }
