package mobile_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

func TestAPhoneCarriesOnAStoredStream(t *testing.T) {
	t.Parallel()
	network, ctx, dir := lanterntest.New(t), testkit.Context(t), t.TempDir()
	stream := testkit.Must(network.NewClient(t).OpenStream(network.InboxAddress))
	testkit.Must(0, testkit.Must(stream.Send(ctx, []byte("one"))).Wait(ctx))
	secret, scan := resume.State(stream).Text(), filepath.Join(dir, "scan")
	testkit.Must(0, testkit.Must(stream.Send(ctx, []byte("two"))).Wait(ctx))
	testkit.Must(0, os.WriteFile(scan, []byte("scan"), 0o600))

	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true}))
	defer client.Close()
	config := &mobile.ConversationConfig{Path: filepath.Join(dir, "conversation.toml")}
	config.SetFrom(secret)
	config.AddUnsent("", []byte("two"))
	config.AddUnsentFile("key", "scan", scan)
	talk := testkit.Must(mobile.NewConversation(client, config, new(lossListener)))
	defer talk.Close()
	testkit.Must(0, talk.Flush(nil))
	if held := testkit.Must(network.Inbox.Next(ctx, "test", inbox.Step{})); len(held) != 3 || held[2].Attachment == nil || testkit.Must(mobile.SavedOf(secret)) != 1 {
		t.Errorf("the inbox has %+v", held)
	}
}
