//go:build unix

package inboxcmd

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"syscall"
)

// becomeOwner has root go on as the inbox's user, who could not read the files that root would make.
// That is the owner of the key, or of a folder that has lost it.
func (c *inboxCommand) becomeOwner() error {
	info, err := os.Stat(filepath.Join(c.Dir, "identity.key"))
	if err != nil {
		info, err = os.Stat(c.Dir)
	}
	if err != nil || os.Geteuid() != 0 {
		return nil //nolint:nilerr // whatever is wrong shows at its use
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	} else if err := cmp.Or(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("run this as the user who owns %s: %w", c.Dir, err)
	}
	return useHomeOf(owner.Uid)
}

// useHomeOf has PostgreSQL's passwords and certificates looked up where the inbox finds them. A HOME that the user owns was given for that.
func useHomeOf(uid uint32) error {
	if home, err := os.Stat(os.Getenv("HOME")); err == nil && home.Sys().(*syscall.Stat_t).Uid == uid {
		return nil
	} else if account, err := user.LookupId(fmt.Sprint(uid)); err == nil {
		return os.Setenv("HOME", account.HomeDir)
	}
	return nil
}
