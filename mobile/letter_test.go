package mobile_test

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

// tenBytes claims to have a size.
type tenBytes int64

func (size tenBytes) Size() int64 { return int64(size) }

func (tenBytes) Read(offset int64, length int) ([]byte, error) {
	return make([]byte, max(0, min(length, 10-int(offset)))), nil
}

func TestContentIsQueuedOnlyIfItHasItsSize(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true, Proxy: "direct"}))
	defer client.Close()
	config := &mobile.ConversationConfig{Path: filepath.Join(t.TempDir(), "conversation.toml"), Inbox: network.InboxAddress}
	talk := testkit.Must(mobile.NewConversation(client, config, struct{ mobile.ConversationListener }{}))
	for _, size := range []tenBytes{-1, 0, 9, 10, 11} {
		letter := mobile.NewLetter(testkit.NewKey(), nil)
		letter.AddContent("video", size)
		if _, err := talk.Queue(letter); (err == nil) != (size == 10) {
			t.Errorf("ten bytes that claim to be %d: %v", size, err)
		}
	}
}
