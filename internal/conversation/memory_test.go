package conversation

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func inMemory() *File {
	return testkit.Must(ForCodename(crypt.Secret{1}, message.Address{Key: message.Secret{2}.SigningKey().ID(), HostPort: "inbox.test:1"}, seal.Masthead{}, time.Now()))
}

// A change would strand sources who have only their words.
func TestACodenamesKeysNeverChange(t *testing.T) {
	reporter := testkit.Must(seal.NewKey("alice")).Card()
	f := testkit.Must(ForCodename(crypt.Secret{1}, inMemory().State.Inbox, seal.Masthead{Reporters: seal.Cards{reporter}}, time.Now()))
	if id, key := f.State.ID().String(), f.replyKey.Export(); id != "c7059e8526e16d8069205353b34d0582" || !strings.HasSuffix(key, "JNZESLLPGMT") {
		t.Errorf("the stream is %s, and the key for replies %s", id, key)
	}
}

func TestAnOutboxInMemoryRefusesWhatHasNoRoomAndFreesWhatLeaves(t *testing.T) {
	f, content := inMemory(), testkit.Random(200_000)
	f.storage.(*memory).room = 300_000
	queue := func(key string) (string, error) {
		return f.Queue(nil, key, nil, []Enclosure{{Name: "file", Content: bytes.NewReader(content)}})
	}
	first := testkit.Must(queue("first"))
	if _, err := queue("second"); !errors.Is(err, ErrNoRoom) || len(f.Queued()) != 1 {
		t.Fatalf("%v, with %d letters", err, len(f.Queued()))
	} else if again, err := queue("first"); again != first || err != nil {
		t.Errorf("a repeat needs room: %v", err)
	}
	testkit.Must(f.Cancel(first))
	letter := testkit.Must(f.OpenLetter(testkit.Must(queue("second"))))
	defer letter.Close()
	if file := letter.Files[0]; !bytes.Equal(testkit.Must(io.ReadAll(io.NewSectionReader(file.Data, 0, file.Size))), content) {
		t.Error("the copy differs")
	}
}
