package library_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// BenchmarkSendInALongConversation opens the conversation for each letter, as a command does.
func BenchmarkSendInALongConversation(b *testing.B) {
	network := lanterntest.New(b)
	client, file := network.NewClient(b), filepath.Join(b.TempDir(), "file")
	testkit.Must(0, os.WriteFile(file, make([]byte, 200), 0o600))
	for _, items := range []int{1, 100_000} {
		stream := testkit.Must(client.OpenStream(network.InboxAddress))
		for range items {
			testkit.Must(stream.Send(b.Context(), nil))
		}
		testkit.Must(0, stream.Flush(b.Context()))
		cfg := lanternpost.ConversationConfig{Path: filepath.Join(b.TempDir(), "talk"), From: storedState(stream), OnLoss: tellUser}
		testkit.Must(0, stream.Close())
		send := func(tip lanternpost.Letter) {
			talk := testkit.Must(client.OpenConversation(cfg))
			defer talk.Close()
			tip.Key = testkit.NewKey()
			testkit.Must(0, talk.Send(b.Context(), tip, nil))
		}
		for _, kind := range []string{"file", "text"} {
			tip := lanternpost.Letter{Text: make([]byte, 200)}
			if kind == "file" {
				tip = lanternpost.Letter{Files: []lanternpost.Enclosure{{Path: file}}}
			}
			send(tip) // the first learns the inbox's list
			b.Run(fmt.Sprintf("items=%d/%s", items, kind), func(b *testing.B) {
				for b.Loop() {
					send(tip)
				}
				b.ReportMetric(float64(testkit.Must(os.Stat(cfg.Path)).Size()), "file-bytes")
			})
		}
	}
}
