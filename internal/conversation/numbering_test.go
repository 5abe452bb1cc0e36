package conversation

import (
	"encoding/binary"
	"reflect"
	"testing"

	"lanternpost/internal/message"
)

// idOf returns IDs that begin alike, as those of an earlier release's replies do.
func idOf(n uint64) (id message.Hash) {
	binary.BigEndian.PutUint64(id[8:], n)
	return id
}

func fullNumbering(size int) (n numbering) {
	for n.last < uint64(size) {
		n.last++
		n.known = append(n.known, Numbered{printOf(idOf(n.last)), n.last})
	}
	return n
}

func FuzzNumbering(f *testing.F) {
	f.Add(new(fullNumbering(3)).save().Known)
	f.Fuzz(func(t *testing.T, text string) {
		first, err := (&savedNumbering{Last: 1, Known: text}).load()
		if err != nil {
			return
		}
		if again, err := first.save().load(); err != nil || !reflect.DeepEqual(again, first) {
			t.Errorf("%v became %v, %v", first, again, err)
		}
	})
}
