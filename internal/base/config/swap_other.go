//go:build !linux || android

package config

import "errors"

// swapNames is not tried on Android, where some phones kill a program that makes the call.
func swapNames(string, string) error { return errors.ErrUnsupported }
