package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// createEarly makes a conversation whose hellos show the inbox its secret, as those of the first two releases do.
func createEarly(path string, key *Key) *File {
	state := message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now())
	state.Name = message.StreamID{}
	return testkit.Must(Create(path, state, key))
}

func TestNoInboxCanRecogniseALockedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	own := createEarly(path, NewKey("first"))
	guess := testkit.Must(Create(path+".guess", own.State, own.key))
	if tag := testkit.Must(readDocument(path)).Owner; tag == testkit.Must(readDocument(guess.path)).Owner {
		t.Errorf("its inbox can work out the tag %s", tag)
	}
	testkit.Must(0, own.EraseOwn(path))
	createEarly(path, NewKey("second"))
	if err := own.EraseOwn(path); err == nil || config.IsMissing(path) {
		t.Errorf("another such file is not spared: %v", err)
	}
}

func TestAnEarlyFileKeepsItsVersionAndIsKnownUnderAnyPassphrase(t *testing.T) {
	first, second := NewKey("first"), NewKey("second")
	for name, keys := range map[string][2]*Key{"locked": {nil, first}, "changed": {first, second}, "unlocked": {first, nil}} {
		path, stored := filepath.Join(t.TempDir(), "conversation.toml"), testkit.Must(os.ReadFile("testdata/version2.toml"))
		if keys[0] != nil {
			stored = testkit.Must(keys[0].seal(stored, 2, ""))
		}
		testkit.Must(0, os.WriteFile(path, stored, 0o600))
		open := func() *File { return testkit.Must(Open(path, func() (string, error) { return "first", nil })) }
		own, other := open(), open()
		state := own.State
		testkit.Must(0, errors.Join(own.MakeRecognisable(), other.MakeRecognisable()))
		if d, again := testkit.Must(readDocument(path)), open(); d.Version != 2 || d.Owner != "" || !again.IsEarlier() || again.State != state {
			t.Errorf("%s: its own release can no longer read it", name)
		}
		testkit.Must(0, other.SetKey(keys[1]))
		if err := own.Another().EraseOwn(path); err != nil || !config.IsMissing(path) {
			t.Errorf("%s: its own file stays: %v", name, err)
		}
	}
}

func TestAFileThatCarriesOnAnEarlyStreamIsKnownOnceItIsLocked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	own := createEarly(path, nil)
	testkit.Must(0, own.Another().SetKey(NewKey("first")))
	if err := own.EraseOwn(path); err != nil {
		t.Error(err)
	}
}
