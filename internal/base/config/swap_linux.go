//go:build !android

package config

import "golang.org/x/sys/unix"

// swapNames gives each of two files the other's name, in one step. FAT can do that since Linux 6.0.
func swapNames(one, other string) error {
	return unix.Renameat2(unix.AT_FDCWD, one, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)
}
