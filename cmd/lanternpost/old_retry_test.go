package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestAnOldRetryIsWarnedOf(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(r.dir, "tips", inbox.ConfigFile)))))
	defer remote.Close()
	id := testkit.Must(remote.Streams(t.Context(), inbox.StreamID{}, 1))[0].ID
	reply := []string{"inbox", "reply", r.stream, "--key", "k", "thanks"}
	for round := range 8 { // which make 17 keys more than the 4,096 that are remembered
		r.run("^Reply 1 is saved", reply...)
		later := make([]inbox.Outgoing, 514)
		for i := range later {
			later[i] = inbox.Outgoing{Stream: id, Key: fmt.Sprint(round, " ", i), Serial: uint64(1 + round*len(later) + i)}
		}
		testkit.Must(remote.ReplyAll(t.Context(), later))
	}
	r.run("16 of this stream's keys.*under its first ID", reply...)
}
