//go:build !linux

package store

func stampOf(string) []byte { return nil }
