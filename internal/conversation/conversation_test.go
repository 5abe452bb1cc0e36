package conversation

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func newState() message.State {
	return message.NewState(message.Address{Key: keys.Generate().ID(), HostPort: "tips.example.org:7400"}, time.Now())
}

// inbox keeps one stream by the inbox's rule.
type inbox struct {
	texts     []string
	positions []message.Position
}

func (in *inbox) deliver(from message.State, text string) (message.State, error) {
	next := message.NewChain(from.Secret, from.Attachment).Next(from.Saved, []byte(text))
	if int(next.Number) == len(in.positions)+1 {
		in.texts, in.positions = append(in.texts, text), append(in.positions, next)
	}
	if in.positions[next.Number-1] != next {
		from.Saved = in.positions[len(in.positions)-1]
		return from, message.ErrForked
	}
	from.Saved = next
	return from, nil
}

// Commands die before their text leaves, before its receipt, or before they finish. A
// text that has left may arrive at any later time.
func TestEachFinishedSendDeliversItsTextOnce(t *testing.T) {
	errKilled := errors.New("killed")
	rapid.Check(t, func(r *rapid.T) {
		path, in := filepath.Join(t.TempDir(), "conversation.toml"), new(inbox)
		testkit.Must(Create(path, newState(), nil))
		var underWay []func()
		finished := map[string]int{}
		send := func(text, death string) {
			file := testkit.Must(Open(path, nil))
			_, err := file.SendText([]byte(text), func(from message.State) (message.State, error) {
				switch death {
				case "under way":
					underWay = append(underWay, func() { _, _ = in.deliver(from, text) })
					return from, errKilled
				case "before the receipt":
					_, _ = in.deliver(from, text)
					return from, errKilled
				}
				return in.deliver(from, text)
			})
			if err == nil && death == "never" {
				testkit.Must(0, file.Update(func(c *Conversation) { c.DropText([]byte(text)) }))
				finished[text]++
			}
		}
		texts := []string{"a", "b", "c"}
		for range rapid.IntRange(1, 8).Draw(r, "commands") {
			send(rapid.SampledFrom(texts).Draw(r, "text"),
				rapid.SampledFrom([]string{"under way", "before the receipt", "after the receipt", "never"}).Draw(r, "death"))
			if len(underWay) > 0 && rapid.Bool().Draw(r, "a late arrival") {
				rapid.SampledFrom(underWay).Draw(r, "which")()
			}
		}
		for _, text := range texts {
			send(text, "never")
		}
		for _, arrive := range underWay {
			arrive()
		}
		for _, text := range texts {
			if got := strings.Count(strings.Join(in.texts, ""), text); got != finished[text] {
				r.Fatalf("%d sends of %q finished, and the inbox has %q", finished[text], text, in.texts)
			}
		}
		if left := testkit.Must(Open(path, nil)).unfinished; len(left) > 0 {
			r.Fatalf("still unfinished: %v", left)
		}
	})
}

// The file was written by a send that was interrupted in mid-upload, after one text and one reply.
func TestVersion1OpensWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/version1.toml")), 0o600))
	for range 2 { // the second time, from what the first wrote
		file := testkit.Must(Open(path, nil))
		var key string
		testkit.Must(0, file.Update(func(c *Conversation) { key = c.BeginFile("/tmp/tip/minutes.pdf") }))
		state := file.State
		got := fmt.Sprintf("%.16s %s %d %d %s", state.ID(), state.Inbox.HostPort, state.Saved.Number, state.Taken.Number, key)
		first := message.NewChain(state.Secret, state.Attachment).Next(message.Position{}, []byte("first"))
		if got != "32c56adf33fadd83 127.0.0.1:27400 1 1 M2XTFNJJVG74XFK3PWDB5JHFGT" || state.Saved != first {
			t.Errorf("it holds %s", got)
		}
	}
}

func TestACommandNeverWritesOverAnotherConversationOrLock(t *testing.T) {
	for name, meanwhile := range map[string]func(path string){
		"forgotten": func(path string) { testkit.Must(Erase(path)) },
		"locked":    func(path string) { testkit.Must(0, testkit.Must(Open(path, nil)).SetKey(NewKey("x"))) },
		"replaced":  func(path string) { testkit.Must(Erase(path)); testkit.Must(Create(path, newState(), nil)) },
	} {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		running := testkit.Must(Create(path, newState(), nil))
		meanwhile(path)
		before, _ := os.ReadFile(path)
		err := running.Update(func(*Conversation) {})
		if after, _ := os.ReadFile(path); !errors.Is(err, ErrGone) || !bytes.Equal(before, after) {
			t.Errorf("%s: %v, and the file holds %s", name, err, after)
		}
	}
}

func TestTheFileStaysReadableHoweverManySendsAreAbandoned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	var keys []string
	testkit.Must(0, testkit.Must(Create(path, newState(), NewKey("x"))).Update(func(c *Conversation) {
		for i := range 20 * MaxFiles {
			keys = append(keys, c.BeginFile(fmt.Sprint(i)))
		}
	}))
	file := testkit.Must(Open(path, func() (string, error) { return "x", nil }))
	if i := len(keys) - MaxFiles; file.BeginFile(fmt.Sprint(i)) != keys[i] {
		t.Error("a file of the latest send was forgotten")
	}
}

func FuzzDocument(f *testing.F) {
	seed := Conversation{State: newState()}
	seed.beginText([]byte("text"))
	seed.BeginFile("file")
	f.Add(string(testkit.Must(seed.encode())))
	f.Add(string(testkit.Must(os.ReadFile("testdata/version1.toml"))))
	decode := func(text string) (Conversation, error) {
		d, err := parseDocument(text)
		if err != nil {
			return Conversation{}, err
		}
		return d.conversation()
	}
	f.Fuzz(func(t *testing.T, text string) {
		first, err := decode(text)
		if err != nil {
			return
		}
		second, err := decode(string(testkit.Must(first.encode())))
		if err != nil || first.State != second.State || !slices.Equal(first.unfinished, second.unfinished) {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
