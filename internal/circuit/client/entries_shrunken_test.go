package client

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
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
			entryAt := func(firstSheds, secondSheds uint8, witnesses bool) *guard {
				for g, percent := range map[*guard]uint8{first: firstSheds, second: secondSheds} {
					line := doc.Lookup(g.ID)
					line.Additions = ""
					if line.MarkShed(percent); witnesses {
						line.MarkWitness()
					}
				}
				return u.nextEntry(doc)
			}
			if doc.Lookup(first.ID).CapacityKbit = 3_100; entryAt(0, 0, true) != first {
				t.Error("a user left an entry that shed nobody")
			}
			doc.Lookup(first.ID).CapacityKbit = 10_000
			if entryAt(20, 0, true) == second && entryAt(44, 0, true) != second {
				t.Error("an entry that shed more users shed other ones")
			}
			if g := entryAt(44, 0, true); g == second {
				spared++
			} else if g != first {
				t.Error("a user met a third entry")
			}
			if entryAt(100, 0, false) != first {
				t.Error("a user went to a second entry that is no witness")
			}
			if entryAt(100, 1, true) != first {
				t.Error("a user went to a second entry that had shrunk too")
			}
			if entryAt(0, 0, true) != first {
				t.Error("a user did not come back")
			}
		})
	}
	if spared < 360 || spared > 530 {
		t.Errorf("%d of %d users spared an entry that shed 44%%", spared, users)
	}
}

func TestASecondEntryThatStallsGetsNoFurtherTerm(t *testing.T) {
	doc, file := sizedEntries(), filepath.Join(t.TempDir(), "entry")
	var first keys.ID
	run := func(work func(*User)) {
		p := startProcess(t, doc, file)
		p.withEntry(t, func(*guard) { work(p.User) })
	}
	run(func(u *User) { first = u.nextEntry(doc).ID })
	doc.Lookup(first).MarkShed(100)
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
