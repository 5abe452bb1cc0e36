//go:build !linux

package replica

func checkVolatile(string) error { return errLasting }
