package conversation

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestABookThatFollowsItsFileEqualsOneThatIsReadAnew(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "conversation.toml"), rand.New(rand.NewPCG(1, 2))
	file, books := testkit.Must(Create(path, newState(), nil)), []*book{newBook(), newBook()}
	some := func() message.Print { return printOf(idOf(random.Uint64N(40))) }
	for range 60 { // enough to move entries to the file's body
		b := books[random.IntN(len(books))]
		testkit.Must(0, file.Reload())
		testkit.Must(0, b.refresh(&file.Conversation))
		for range random.IntN(100) {
			b.set(bookEntry{some(), some(), 1 + standing(random.IntN(int(whole)))})
		}
		testkit.Must(0, file.Update(b.storeIn))
		fresh := newBook()
		testkit.Must(0, fresh.refresh(&testkit.Must(Open(path, nil)).Conversation))
		if !reflect.DeepEqual(fresh.standings, b.standings) || !reflect.DeepEqual(fresh.names, b.names) {
			t.Fatalf("%v was read as %v", b, fresh)
		}
	}
}

func BenchmarkOpeningABook(b *testing.B) {
	for _, replies := range []uint64{10, 100_000} {
		b.Run(fmt.Sprint(replies), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "conversation.toml")
			testkit.Must(0, testkit.Must(Create(path, newState(), nil)).Update(func(c *Conversation) {
				for n := range replies {
					name := printOf(idOf(n + 1))
					c.addToBook(bookEntry{name, name, whole | doubtful}, bookEntry{name, name, whole})
				}
			}))
			for b.Loop() {
				testkit.Must(0, newBook().refresh(&testkit.Must(Open(path, nil)).Conversation))
			}
		})
	}
}
