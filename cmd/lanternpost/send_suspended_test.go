//go:build unix

package main

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func TestASendSaysThatAnotherCommandIsStuckInAWrite(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	unlock := testkit.Must(config.Lock(r.Context(), filepath.Join(r.dir, "conversation.toml"), "update"))
	r.fails("another command is still using this conversation", "send", "--timeout", "1s", "two")
	unlock()
	r.run("Saved", "send", "two")
}
