//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugAFullShardStallsItsService(t *testing.T) {
	limits := roomy
	limits.Capacity = 1_200_000
	p, s := start(t, newMemory(), limits), newSource(1)
	p.send(s, []byte("first"))
	testkit.Must(p.reply(s, []byte("answer"), ""))
	for p.send(s, make([]byte, 3000)).Refusal == 0 {
	}
	page := p.readAll(false)
	for answered := range page {
		if _, err := p.reply(s, make([]byte, 1000), ""); err != nil {
			t.Fatalf("the service has answered %d of a page of %d, and so deletes none: %v", answered, len(page), err)
		}
	}
}
