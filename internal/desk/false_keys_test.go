package desk

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestAFalseKeySpoilsNoHandOver(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("alice", "the minutes")
	opened, _, err := alice.OpenTip(bytes.NewReader(testkit.Must(n.inbox.ReadStream(n.ctx, s.id, inbox.Ref{}, 0))[0].Body), s.id, false)
	envelope, _ := testkit.Must(opened, err).FileKey() // which anyone can work out from its header
	for _, size := range []int{0, 16, 32} {
		var note bytes.Buffer
		said := testkit.Must(json.Marshal(reporter.Said{Keys: seal.FileKeys{envelope: make([]byte, size)}}))
		testkit.Must(0, carol.SealNote(&note, inbox.NotesStream, cards, bytes.NewReader(said)))
		testkit.Must(a.Remote.Reply(n.ctx, inbox.NotesStream, note.Bytes(), fmt.Sprintf("%x", sha256.Sum256(said))))
	}
	b.expect(s, "?")
	testkit.Must(0, a.Assign(n.ctx, s.id, 0, "bob"))
	b.expect(s, "the minutes | alice>bob")
}
