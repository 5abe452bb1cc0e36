package conversation

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// Create is CreateFor without reporters or a timeout.
func Create(path string, state message.State, key *Key) (*File, error) {
	return CreateFor(seal.Masthead{}, path, state, key, 0)
}

func newState() message.State {
	return message.NewState(message.Address{Key: keys.Generate().ID(), HostPort: "tips.example.org:7400"}, time.Now())
}

// The file was written by a send that was interrupted in mid-upload, after one text and one reply.
func TestVersion1OpensWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/version1.toml")), 0o600))
	for range 2 { // the second time, from what the first wrote
		file := testkit.Must(Open(path, nil))
		key := begin(t, file, "k", "", "/tmp/tip/minutes.pdf").Files[0].earlier.ResumeKey
		state := file.State
		got := fmt.Sprintf("%.16s %s %d %d %s", state.ID(), state.Inbox.HostPort, state.Saved.Number, state.Taken.Number, key)
		first := message.NewChain(state.Secret, state.Attachment).Next(message.Position{}, []byte("first"))
		if got != "32c56adf33fadd83 127.0.0.1:27400 1 1 M2XTFNJJVG74XFK3PWDB5JHFGT" || state.Saved != first {
			t.Errorf("it holds %s", got)
		}
	}
}

// Its send had recorded a text after message 1, and a file, when it was stopped. Three replies and two files came before.
func TestVersion4OpensWhole(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(0, os.CopyFS(dir, os.DirFS("testdata/version4")))
	for range 2 { // the second time, from what the first wrote
		file := testkit.Must(Open(filepath.Join(dir, "conversation.toml"), nil))
		sending := begin(t, file, "k", "stopped", "/tip/stopped")
		salt := message.Salt(testkit.Must(hex.DecodeString("22ce1480eab70a20a5e7858545ab1d19")))
		text := file.digestOfPrint(message.MessageItem(salt.Chain(file.State.Secret).Next(file.State.Saved, []byte("stopped"))).Print)
		got := fmt.Sprintf("%t %s %d %d", slices.Contains(sending.earlierText.Prints, text), sending.Files[0].earlier.ResumeKey, file.State.Received(), file.FilesSaved())
		if got != "true JPDUXGO542R6RTXGFCI34KS3F2 3 2" {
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

func TestNoCommandTakesAConversationBackToAnOldKey(t *testing.T) {
	first := newState()
	second, stolen := first, first
	second.Inbox = message.Address{Key: keys.Generate().ID(), HostPort: "new.example.org:7400"}
	stolen.Inbox.Key, stolen.Saved.Number = keys.Generate().ID(), 7
	c := Conversation{State: first}
	testkit.Must(0, c.Follow(first, second))
	for _, reached := range []message.State{first, stolen} {
		if err := c.Advance(first, reached); !errors.Is(err, ErrOldKey) || c.State != second {
			t.Errorf("%v, and the conversation is with %v", err, c.State.Inbox)
		}
	}
	late := first
	late.Inbox.Key, late.Saved.Number = second.Inbox.Key, 3
	if err := c.Advance(first, late); err != nil || c.State.Inbox != second.Inbox || c.State.Saved.Number != 3 {
		t.Errorf("%v, and the conversation is with %v", err, c.State.Inbox)
	}
}

func TestOnlyTheInboxsOwnHandoversMakeAnAddressStandForIt(t *testing.T) {
	first := newState()
	rotated, c := first, Conversation{State: first}
	rotated.Inbox.Key = keys.Generate().ID()
	mistyped := message.Address{Key: keys.Generate().ID(), HostPort: first.Inbox.HostPort}
	if !c.Corrects(mistyped) || c.Corrects(message.Address{Key: mistyped.Key, HostPort: "other.example.org:7400"}) {
		t.Error("an unanswered conversation takes a new key, but only at the same place")
	}
	testkit.Must(0, c.Follow(first, rotated))
	if c.MoveTo(first.Inbox); c.State.Inbox != rotated.Inbox || !c.Knows(first.Inbox) {
		t.Errorf("after a move to the old key, it is with %v", c.State.Inbox)
	}
	if c.MoveTo(mistyped); c.Knows(first.Inbox) || c.Knows(rotated.Inbox) {
		t.Error("an address stands for an inbox that it never vouched for")
	}
}

func TestALossIsPassedOnlyIfAllOfItWasTold(t *testing.T) {
	began := newState()
	began.Saved.Number = 2
	told, c := began, Conversation{State: began}
	told.Losses, c.State.Saved.Number = 1, 4
	if err := c.PassLoss(Finding{}, new(message.Loss), began, told); err != nil || c.State.Losses != 0 {
		t.Errorf("%v, and messages 3 and 4 count as told", err)
	}
}

func FuzzDocument(f *testing.F) {
	seed := Conversation{State: newState(), outbox: []queued{{ID: "A", Letter: "letter", Files: []uint64{1}}}, keys: []drawnKey{{"key", "letter"}}, carried: []carried{{Name: "part", Prints: []string{"print"}}}}
	seed.addToBook(bookEntry{name: message.Print{1}, standing: whole})
	f.Add(string(testkit.Must(seed.encode())))
	f.Add(string(testkit.Must(os.ReadFile("testdata/version4/conversation.toml"))))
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
		if err != nil || first.State != second.State || !bytes.Equal(first.handled.fresh, second.handled.fresh) || first.earlierReplies != second.earlierReplies || fmt.Sprint(first.outbox, first.keys, first.earlierSends, first.carried) != fmt.Sprint(second.outbox, second.keys, second.earlierSends, second.carried) {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
