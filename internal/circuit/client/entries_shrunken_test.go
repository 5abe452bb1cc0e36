package client

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

func sizedEntries() *consensus.Document {
	doc := manyEntries(time.Now())
	for i := range doc.Relays {
		doc.Relays[i].CapacityKbit = 10_000
		doc.Relays[i].MarkWitness()
	}
	return doc
}

// nextEntry returns where the user's next term begins. The client must be locked.
func (u *User) nextEntry(doc *consensus.Document) *guard {
	return testkit.Must(u.entry(doc, u.NewSession().currentTerm(doc).passedOver))
}

func TestUsersSpareAShrunkenEntryThroughTheirSecondAndComeBack(t *testing.T) {
	const users = 1000
	doc := sizedEntries()
	c, spared := startProcess(t, doc, "").client, 0
	for range users {
		u := testkit.Must(c.NewUser(""))
		c.locked(func() {
			first, second := u.nextEntry(doc), u.listedGuards(doc)[1]
			entryAt := func(firstKbit, secondKbit uint32) *guard {
				doc.Lookup(first.ID).CapacityKbit, doc.Lookup(second.ID).CapacityKbit = firstKbit, secondKbit
				return u.nextEntry(doc)
			}
			if entryAt(9_100, 10_000) != first {
				t.Error("noise moved a user")
			}
			if g := entryAt(5_000, 10_000); g == second {
				spared++
			} else if g != first {
				t.Error("a user met a third entry")
			}
			if doc.Lookup(second.ID).Additions = ""; entryAt(3_100, 10_000) != first {
				t.Error("a user went to a second entry that is no witness")
			}
			doc.Lookup(second.ID).MarkWitness()
			if second.FloorKbit = 6_000; entryAt(5_000, 5_000) != first {
				t.Error("a user went to a second entry that had shrunk too")
			}
			if entryAt(10_000, 10_000) != first {
				t.Error("a user did not come back")
			}
		})
	}
	if spared < 360 || spared > 530 {
		t.Errorf("%d of %d users spared an entry that had halved", spared, users)
	}
}

func TestASecondEntryThatStallsGetsNoFurtherTerm(t *testing.T) {
	doc, file := sizedEntries(), filepath.Join(t.TempDir(), "entry")
	var first keys.ID
	run := func(work func(*User)) {
		p := startProcess(t, doc, file)
		p.withEntry(t, func(*guard) { work(p.User) })
	}
	run(func(u *User) {
		g := u.nextEntry(doc)
		first, g.FloorKbit = g.ID, 6_000
	})
	doc.Lookup(first).CapacityKbit = 5_000
	run(func(u *User) {
		g := u.nextEntry(doc)
		if g != u.listedGuards(doc)[1] {
			t.Error("the user did not spare its first entry")
		}
		u.noteStall(g, true)
	})
	run(func(u *User) {
		if u.nextEntry(doc).ID != first {
			t.Error("the user's next run began at the entry that had stalled it")
		}
	})
}
