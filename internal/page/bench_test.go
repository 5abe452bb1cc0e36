package page

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// BenchmarkReceipt times a sealed letter up to its receipt, through relays on loopback.
func BenchmarkReceipt(b *testing.B) {
	for _, shape := range []struct{ files, size int }{{0, 0}, {50, 20_000}, {1, 100_000_000}} {
		text, content := strings.Repeat("x", 200), string(testkit.Random(shape.size))
		var names []string
		parts := []string{"HEAD"}
		for i := range shape.files {
			names, parts = append(names, fmt.Sprint(i)), append(parts, content)
		}
		before, after, _ := strings.Cut(formOf(parts...), "HEAD")
		b.Run(fmt.Sprintf("files=%dx%d/library", shape.files, shape.size), func(b *testing.B) {
			n := newNewsroom(b, alice)
			n.cfg.Conversation.OnLoss = func(loss *lanternpost.Loss) error { return loss }
			talk := testkit.Must(n.client.OpenConversation(n.cfg.Conversation))
			defer talk.Close()
			repeatWarm(b, func() {
				letter := lanternpost.Letter{Key: rand.Text(), Text: []byte(text)}
				for _, name := range names {
					letter.Files = append(letter.Files, lanternpost.Enclosure{Name: name, Content: strings.NewReader(content)})
				}
				testkit.Must(talk.Queue(letter))
				testkit.Must(0, talk.Flush(b.Context()))
			})
		})
		b.Run(fmt.Sprintf("files=%dx%d/API", shape.files, shape.size), func(b *testing.B) {
			n := begun(b, alice)
			repeatWarm(b, func() {
				head := testkit.Must(json.Marshal(map[string]any{"key": rand.Text(), "text": text, "files": names}))
				form := io.MultiReader(strings.NewReader(before+string(head)), strings.NewReader(after))
				if status, answer := n.request("POST /api/letters", form, "Content-Type", formType); status != 200 {
					b.Fatalf("%d %s", status, answer)
				}
			})
		})
	}
}

func repeatWarm(b *testing.B, send func()) {
	send()
	for b.Loop() {
		send()
	}
}
