package library_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// BenchmarkSealing times a letter from Send to its receipt, through relays on loopback.
func BenchmarkSealing(b *testing.B) {
	network := lanterntest.New(b)
	client := network.NewClient(b)
	for _, shape := range []struct{ files, size int }{{0, 0}, {50, 20_000}, {1, 100_000_000}} {
		tip, dir := lanternpost.Letter{Key: testkit.NewKey(), Text: make([]byte, 200)}, b.TempDir()
		for i := range shape.files {
			tip.Files = append(tip.Files, lanternpost.Enclosure{Path: filepath.Join(dir, fmt.Sprint(i))})
			testkit.Must(0, os.WriteFile(tip.Files[i].Path, make([]byte, shape.size), 0o600))
		}
		for _, invited := range []*lanternpost.Invitation{invitationTo(network.InboxAddress), invitationTo(network.InboxAddress, alice)} {
			b.Run(fmt.Sprintf("files=%dx%d/sealed=%t", shape.files, shape.size, invited.Reporters() != nil), func(b *testing.B) {
				talk := testkit.Must(client.OpenConversation(lanternpost.ConversationConfig{Path: filepath.Join(b.TempDir(), "talk"), Invitation: invited, OnLoss: tellUser}))
				defer talk.Close()
				for b.Loop() {
					tip.Key = testkit.NewKey()
					testkit.Must(0, talk.Send(b.Context(), tip, nil))
				}
				var id inbox.StreamID
				testkit.Must(0, id.UnmarshalText([]byte(talk.ID())))
				testkit.Must(0, network.Inbox.DeleteStream(b.Context(), id))
			})
		}
	}
}
