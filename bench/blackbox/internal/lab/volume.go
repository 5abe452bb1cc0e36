//go:build linux

package lab

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternpost/lab/fault"
)

// volume is the folder at which a host's own file system is mounted, from a sparse file beside it.
type volume string

func (v volume) image() string  { return string(v) + ".img" }
func (v volume) filler() string { return filepath.Join(string(v), "filler") }

// shareMounts lets an unmount under dir reach the copies that `ip netns exec` makes.
func shareMounts(dir string) error {
	return errors.Join(syscall.Mount(dir, dir, "", syscall.MS_BIND, ""), syscall.Mount("", dir, "", syscall.MS_SHARED, ""))
}

func (v volume) format() error {
	_, err := fault.Run("mkfs.ext4", "-q", "-m0", "-N20000", v.image(), "3G")
	return errors.Join(err, os.Mkdir(string(v), 0o755), v.mount())
}

func (v volume) mount() error {
	_, err := fault.Run("mount", "-o", "loop,noinit_itable", v.image(), string(v))
	return err
}

// losePower stops all writing at once, as xfstests does. What was not synced is gone after remount.
func (v volume) losePower() error {
	const shutdown, withoutFlushingTheLog, loopDevices = 0x8004587d, 2, 7
	root, err := os.Open(string(v))
	if err != nil {
		return err
	}
	defer root.Close()
	var own, parent unix.Stat_t
	err = errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(string(v)), &parent))
	if err != nil || own.Dev == parent.Dev || unix.Major(own.Dev) != loopDevices {
		return errors.Join(err, errors.New("not a volume of this run: "+string(v)))
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdown, withoutFlushingTheLog)
}

func (v volume) remount() error {
	if _, err := fault.Run("umount", string(v)); err != nil {
		return err
	}
	return v.mount()
}

// fill takes every free block.
func (v volume) fill() error {
	filler, err := os.Create(v.filler())
	if err != nil {
		return err
	}
	defer filler.Close()
	err = unix.Fallocate(int(filler.Fd()), 0, 0, 4<<30)
	if errors.Is(err, syscall.ENOSPC) { // and it keeps what it got
		return nil
	}
	return err
}

// free undoes fill, so that no power cut brings it back.
func (v volume) free() error {
	err := os.Remove(v.filler())
	_, syncErr := fault.Run("sync", string(v))
	return errors.Join(err, syncErr)
}
