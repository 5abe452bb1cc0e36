//go:build cgo

package main

import (
	"testing"

	"lanternpost/cmd/lanternpost/testdata/arenas"
)

func TestAllThreadsShareOneArena(t *testing.T) {
	switch count := arenas.Count(); {
	case count == 0:
		t.Skip("only glibc has arenas")
	case count > 1:
		t.Errorf("C's heap has %d arenas, so the inbox's cache can take that many times its size", count)
	}
}
