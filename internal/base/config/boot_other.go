//go:build !darwin

package config

import "os"

func bootName() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
