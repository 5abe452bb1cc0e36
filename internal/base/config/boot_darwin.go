package config

import "golang.org/x/sys/unix"

func bootName() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
