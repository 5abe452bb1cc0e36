package main

import (
	"fmt"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestAnOldRetryIsWarnedOf(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	remote, id := r.remote()
	reply := []string{"inbox", "reply", r.stream, "--key", "k", "thanks"}
	for round := range 8 { // which make 17 keys more than the 4,096 that are remembered
		r.run("^Reply 1 is saved", reply...)
		later := make([]inbox.Outgoing, 514)
		for i := range later {
			later[i] = inbox.Outgoing{Stream: id, Key: fmt.Sprint(round, " ", i)}
		}
		testkit.Must(remote.ReplyAll(t.Context(), later))
	}
	r.run("first 16 keys.*under its first ID", reply...)
}
