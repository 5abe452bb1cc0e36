package message

import (
	"errors"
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
	messages, files uint64
	tally           Tally
	saves           LastSaves
}

func (c storeCopy) clone() storeCopy {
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
		c.saves.File = c.newest
	} else {
		c.saves.Message = c.newest
		c.tally.LastMessage, c.tally.Messages = max(c.messages, s.Saved.Number)+1, c.tally.Messages+1
	}
	s.replaceMarks(s.Marks, standingAt(c.newest, c.tally, c.saves))
	item := Item{Kind: ItemFile, Number: c.files + 1, Print: Print(hash[:])}
	if kind == ItemFile {
		c.files++
		s.noteTransfer(item, AttachmentID(hash))
	} else {
		c.messages = max(c.messages, s.Saved.Number) + 1
		s.Adopt(Position{c.messages, hash})
		item = MessageItem(s.Saved)
	}
	c.prints[item.Print] = true
	return item
}

func (c *storeCopy) remains(s *State) Remains {
	remains := Remains{Tally: c.tally, Extent: Extent{Mark: c.newest, Messages: c.messages, Files: c.files, HasBase: c.knows(s.recent.base.marks)}}
	asked := s.recall().Saves
	remains.Saves, remains.Intact = c.saves, Intact{Messages: c.knows(asked.Messages), Files: c.knows(asked.Files)}
	for _, item := range s.Recent() {
		remains.Has = append(remains.Has, c.prints[item.Print])
	}
	return remains
}

// Three commands share a stored state, and the store goes back and forth. Each loss must cover all that
// had a receipt and is gone, and name nothing else unless it says so.
func TestEveryLossIsToldWhateverSharesTheState(t *testing.T) {
	t.Parallel()
	losses, exact := 0, 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
		backups, restored := []storeCopy{store.clone()}, false
		var stored State
		var believed []Item // in the order in which they were stored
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
				if !store.knows(stored.Marks) {
					loss, found := stored.assess(store.remains(&stored))
					*loss, _ = OwnLoss(*loss) // what a command has yet to store must excuse nothing
					if losses++; !loss.EarlierMessages {
						exact++
					}
					checkLoss(t, loss, believed, gone)
					passed := stored
					passed.pass(found)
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
	if losses < 100 || exact < losses/4 {
		t.Errorf("of %d losses, %d were exact", losses, exact)
	}
}

func checkLoss(t *testing.T, loss *LossError, believed []Item, gone func(Item) bool) {
	t.Helper()
	later := uint64(0) // files
	for _, item := range slices.Backward(believed) {
		named, perhaps := loss.FirstMessage <= item.Number && item.Number <= loss.LastMessage, loss.EarlierMessages
		if item.Kind == ItemFile {
			named, perhaps, later = later < loss.Files, loss.EarlierFiles, later+1
		}
		if !perhaps && (gone(item) && !named || !gone(item) && named && !loss.SomeMayRemain) {
			t.Fatalf("%+v is wrong about %+v", *loss, item)
		}
	}
}

func TestALossIsStoredOnlyIntoTheStateThatItWasWorkedOutFrom(t *testing.T) {
	store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
	empty := store.clone()
	var began State
	store.save(&began, ItemMessage, Hash{1})
	told, moved := began, began
	_, found := told.assess(empty.remains(&told))
	told.pass(found)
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
	after.replaceMarks(old, standing{marks: first})
	if testkit.Must(0, stored.Apply(before, after)); !stored.Marks.Has(OldMark) || after.Marks != first || after.recent.base.marks != first {
		t.Error("a check of message 3 has vouched for message 5, or has not become the base")
	}
	if stored.noteTransfer(Item{Kind: ItemFile, Number: 3, Print: Print{1}}, AttachmentID{1}); stored.File.Number != 2 {
		t.Error("a new file has hidden the one that is yet to be checked")
	}
	loss, _ := stored.assess(Remains{Extent: Extent{Messages: 2, Files: 1}, Has: []bool{true}})
	if *loss != (LossError{FirstMessage: 3, LastMessage: 5, EarlierMessages: true, EarlierFiles: true}) {
		t.Errorf("the loss is %+v", *loss)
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
		if loss, _ := errors.AsType[*LossError](err); loss == nil || *loss != (LossError{FirstMessage: 1, LastMessage: 1, Files: 1}) {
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
