package conversation

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestEraseOwnKnowsItsFileUnderAnyPassphrase(t *testing.T) {
	first, second := NewKey("first"), NewKey("second")
	for name, keys := range map[string][2]*Key{"locked": {nil, first}, "changed": {first, second}, "unlocked": {first, nil}} {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		create := func(key *Key) *File {
			return testkit.Must(Create(path, message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now()), key))
		}
		own := create(keys[0])
		testkit.Must(0, own.Another().SetKey(keys[1]))
		if err := own.EraseOwn(path); err != nil || !config.IsMissing(path) {
			t.Fatalf("%s: its own file stays: %v", name, err)
		}
		create(keys[1])
		if err := own.EraseOwn(path); !errors.Is(err, ErrGone) || config.IsMissing(path) {
			t.Errorf("%s: a later conversation is not spared: %v", name, err)
		}
	}
}
