//go:build knownbugs

package message

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestKnownBugRotationShutsOut(t *testing.T) {
	first := keys.Generate()
	present, succession := first, [][]byte(nil)
	for range 4 {
		next := keys.Generate()
		present, succession = next, slices.Insert(succession, 0, testkit.Must(Endorse(present, next.ID())))
	}
	server := testkit.Must(NewServer(present, time.Now, succession...))
	defer server.Close()
	server.Place = "process.example.org:7410"
	if len(successorsPrekeys([][]byte{testkit.Must(server.Prekey())}, first.ID())) == 0 {
		t.Error("a source that has missed four rotations does not find the inbox's other process")
	}
}
