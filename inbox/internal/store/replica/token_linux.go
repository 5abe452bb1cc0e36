package replica

import "golang.org/x/sys/unix"

func checkVolatile(dir string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return err
	} else if system.Type != unix.TMPFS_MAGIC {
		return errLasting
	}
	return nil
}
