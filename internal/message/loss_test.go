package message

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

// storeCopy is what one copy of a store holds of a stream.
type storeCopy struct {
	newest          Mark
	marks           map[Mark]bool
	prints          map[Print]bool
	entries         []Entry
	messages, files uint64
	tally           Tally
}

func (c storeCopy) clone() storeCopy {
	c.entries = slices.Clone(c.entries)
	c.marks, c.prints = maps.Clone(c.marks), maps.Clone(c.prints)
	return c
}

func (c *storeCopy) knows(set MarkSet) bool {
	return !slices.ContainsFunc(slices.Collect(set.All()), func(mark Mark) bool { return !c.marks[mark] })
}

// save stores a message or a file for a state whose marks it knows.
func (c *storeCopy) save(s *State, kind ItemKind, hash Hash) Item {
	c.newest = c.newest.Next()
	c.marks[c.newest] = true
	if kind == ItemFile {
		c.tally.Files++
	} else {
		c.tally.LastMessage, c.tally.Messages = max(c.messages, s.Saved.Number)+1, c.tally.Messages+1
	}
	s.replaceMarks(s.Marks, SetOf(c.newest), c.tally)
	item := Item{Kind: ItemFile, Number: c.files + 1, Print: Print(hash[:])}
	if kind == ItemFile {
		c.files++
		s.noteTransfer(item, AttachmentID(hash))
	} else {
		c.messages = max(c.messages, s.Saved.Number) + 1
		s.Adopt(Position{c.messages, hash})
		item = MessageItem(s.Saved)
	}
	c.prints[item.Print], c.entries = true, append(c.entries, Entry{Item: item})
	return item
}

func (c *storeCopy) remains(s *State) Remains {
	remains := Remains{Tally: c.tally, Extent: Extent{Mark: c.newest, Messages: c.messages, Files: c.files, HasBase: c.knows(s.recent.base.marks)}}
	for _, item := range s.Recent() {
		remains.Has = append(remains.Has, c.prints[item.Print])
	}
	return remains
}

// books are a ledger, and what it should count on.
type books struct {
	Ledger
	seen map[Print]Item // under the source's numbers. A file that was only listed has none.
	told map[Print]bool
}

func (b books) note(saved []Item) {
	numbers := testkit.Must(b.NoteFiles(slices.DeleteFunc(slices.Clone(saved), func(item Item) bool { return item.Kind != ItemFile })))
	for _, item := range saved {
		if item.Kind == ItemFile {
			item.Number, numbers = numbers[0], numbers[1:]
		} else {
			b.NoteText(Entry{Item: item}, item.Number)
		}
		b.seen[item.Print], b.told[item.Print] = item, false
	}
}

func (b books) checkLoss(t *testing.T, store storeCopy) {
	t.Helper()
	gone, list := map[ItemKind][]uint64{}, List{Entries: store.entries, Scope: Scope{Tally: store.tally}}
	for key, item := range b.seen {
		if !store.prints[key] && !b.told[key] {
			gone[item.Kind], b.told[key] = append(gone[item.Kind], item.Number), true
		}
	}
	loss := testkit.Must(b.Lacks(list, Verdict{}))
	if !slices.Equal(loss.Messages, RunsOf(gone[ItemMessage]...)) || loss.Files.Count() != uint64(len(gone[ItemFile])) ||
		RunsOf(slices.DeleteFunc(gone[ItemFile], func(n uint64) bool { return n == 0 })...).Without(loss.Files) != nil {
		t.Fatalf("%v are gone, and it is told: %v", gone, loss)
	}
	testkit.Must(0, b.Pass(list, Verdict{}))
	for _, entry := range store.entries {
		if _, seen := b.seen[entry.Print]; !seen {
			if entry.Kind == ItemFile {
				entry.Number = 0
			}
			b.seen[entry.Print] = entry.Item
		}
	}
}

// Three commands share a stored state, and the store goes back and forth. The marks must
// show every loss of something that had a receipt, and none without a restore. The ledger must name just what is gone.
func TestEveryLossIsToldWhateverSharesTheState(t *testing.T) {
	t.Parallel()
	losses := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
		backups, restored := []storeCopy{store.clone()}, false
		var stored State
		var believed []Item // in the order in which they were stored
		books := books{NewLedger(), map[Print]Item{}, map[Print]bool{}}
		var commands [3]struct {
			before, now State
			saved       []Item
		}
		gone := func(item Item) bool { return !store.prints[item.Print] }
		for range 300 {
			c := &commands[random.IntN(len(commands))]
			switch step := random.IntN(40); {
			case step == 0:
				backups = append(backups, store.clone())
			case step == 1:
				store, restored = backups[max(0, len(backups)-1-random.IntN(3))].clone(), true
			case step < 20 && store.knows(c.now.Marks):
				for range []int{1, 1, 1, 1, 1, 2, 3, 140}[random.IntN(7+int(seed%2))] {
					c.saved = append(c.saved, store.save(&c.now, ItemKind(1+random.IntN(2)), Hash(testkit.Random(HashSize))))
				}
			default:
				if err := stored.Apply(c.before, c.now); (err != nil) != (stored.Losses != c.before.Losses) {
					t.Fatalf("seed %d: Apply gave %v", seed, err)
				}
				believed = append(believed, c.saved...)
				if books.note(c.saved); !store.knows(stored.Marks) {
					books.checkLoss(t, store)
					passed := stored
					passed.pass(stored.assess(store.remains(&stored)))
					losses++
					testkit.Must(0, stored.Apply(stored, passed))
					if believed = slices.DeleteFunc(believed, gone); !restored {
						t.Fatalf("seed %d: a loss without a restore", seed)
					}
				} else if slices.ContainsFunc(believed, gone) {
					t.Fatalf("seed %d: a loss goes untold", seed)
				}
				c.before, c.now, c.saved = stored, stored, nil
			}
		}
	}
	if losses < 100 {
		t.Errorf("there were only %d losses", losses)
	}
}

func TestALossIsStoredOnlyIntoTheStateThatItWasWorkedOutFrom(t *testing.T) {
	store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
	empty := store.clone()
	var began State
	store.save(&began, ItemMessage, Hash{1})
	told, moved := began, began
	told.pass(told.assess(empty.remains(&told)))
	store.save(&moved, ItemMessage, Hash{2})
	if stored := moved; !errors.Is(stored.Apply(began, told), ErrOvertaken) || stored != moved {
		t.Error("message 2 counts as told")
	}

	reader := began
	reader.Taken, reader.received = Position{Number: 4}, 4
	if stored := told; !errors.Is(stored.Apply(began, reader), ErrOvertaken) || stored.Taken.Number != 0 || stored.Received() != 4 {
		t.Errorf("after the loss, the state has passed reply %d", stored.Taken.Number)
	}
}

func TestOldMarkGoesOnlyOnceItsOwnNumbersWereChecked(t *testing.T) {
	old, first := SetOf(OldMark), SetOf(Mark{}.Next())
	stored := State{Hello: Hello{Saved: Position{Number: 5}, Had: Had{File: Position{Number: 2}}}, Past: Past{Marks: old, recent: recentList{base: checkpoint{marks: old}}}}
	before := stored
	before.Saved.Number = 3
	after := before
	after.replaceMarks(old, first, Tally{})
	if testkit.Must(0, stored.Apply(before, after)); !stored.Marks.Has(OldMark) || after.Marks != first || after.recent.base.marks != first {
		t.Error("a check of message 3 has vouched for message 5, or has not become the base")
	}
	if stored.noteTransfer(Item{Kind: ItemFile, Number: 3, Print: Print{1}}, AttachmentID{1}); stored.File.Number != 2 {
		t.Error("a new file has hidden the one that is yet to be checked")
	}
	l := NewLedger()
	stored.recent.base.tally.LastMessage = 5
	l.CarryOn(stored, EarlierRecords{FileCount: 2})
	list := List{Entries: []Entry{{Item: Item{ItemFile, 2, Print{1}}}}, Scope: Scope{Tally{LastMessage: 2, Files: 1}, 2}}
	if loss := testkit.Must(l.Lacks(list, Verdict{})); fmt.Sprint(loss.Messages, loss.Files) != "[[3 5]] [[2 2]]" {
		t.Errorf("the loss is %+v", loss)
	}
}

func refuse(conn net.Conn, code Code, additions Additions) {
	_ = WriteFrames(conn, Frame{Kind: KindRefusal, Fields: Refusal{Code: code}, Payload: additions})
}

func TestALateLossIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
		inbox := &script{markless: true, begin: func(s *State) { store.save(s, ItemMessage, Hash{1}) }}
		var opened atomic.Pointer[Stream]
		inbox.greet = func(circuit int, conn net.Conn) {
			inbox.mu.Lock()
			recent := inbox.hellos[circuit-1].Recent
			inbox.mu.Unlock()
			if recent == nil {
				refuse(conn, ErrRecall, nil)
				return
			}
			stream := opened.Load()
			if stream.mu.Lock(); circuit == 2 { // an upload's receipt overtakes the answer
				store.save(&stream.state, ItemFile, Hash{2})
			}
			stream.mu.Unlock()
			refuse(conn, ErrLost, Additions{}.WithRemains(Remains{Extent: Extent{HasBase: true}, Has: make([]bool, len(recent.Items))}))
		}
		stream := inbox.open(t)
		opened.Store(stream)
		if time.Sleep(time.Minute); stream.State().Losses != 0 {
			t.Error("the state has passed a loss that no call has returned")
		}
		_, err := stream.Waiting(t.Context())
		if !errors.Is(err, ErrWentBack) || len(stream.Verdict().missing) != 2 {
			t.Errorf("got %v", err)
		}
		if state := stream.State(); state.Marks != "" || len(state.Recent()) != 0 || state.Saved.Number != 1 {
			t.Errorf("the state goes on from message %d, with %v", state.Saved.Number, state.Recent())
		}
	})
}

func TestAnInboxThatGivesNoMarkIsOfAnotherVersion(t *testing.T) {
	for name, greet := range map[string]func(int, net.Conn){
		"a welcome": nil,
		"a receipt": func(int, net.Conn) {},
		"a loss":    func(_ int, conn net.Conn) { refuse(conn, ErrLost, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			stream := (&script{markless: true, greet: greet, answer: receipt}).open(t)
			if err := send(t, stream).Wait(t.Context()); !errors.Is(err, ErrVersion) {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
}
