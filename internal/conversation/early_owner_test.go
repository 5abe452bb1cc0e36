package conversation

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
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
	if tag := testkit.Must(readDocument(path)).Owner; tag != "" {
		t.Errorf("its inbox can work out the tag %s", tag)
	}
	testkit.Must(0, own.EraseOwn(path))
	createEarly(path, NewKey("second"))
	if err := own.EraseOwn(path); err == nil || config.IsMissing(path) {
		t.Errorf("another file without a tag is not spared: %v", err)
	}
}
