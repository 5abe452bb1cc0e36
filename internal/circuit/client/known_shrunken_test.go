//go:build knownbugs

package client

import (
	"testing"

	"lanternpost/internal/testkit"
)

// A flood, or the entry's own claim, has made the consensus tell it to shed users.
func TestKnownBugAShrunkenEntryShowsTheSecond(t *testing.T) {
	doc := sizedEntries()
	c := startProcess(t, doc, "").client
	u := testkit.Must(c.NewUser(""))
	c.locked(func() {
		first, second := u.nextEntry(doc), u.listedGuards(doc)[1]
		doc.Lookup(first.ID).MarkShed(100)
		if doc.Lookup(second.ID).MarkWitness(); u.nextEntry(doc) == second {
			t.Error("the user shows its second entry, though nothing has stalled")
		}
	})
}
