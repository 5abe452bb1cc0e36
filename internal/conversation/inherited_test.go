package conversation

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// Version 1 left the state before a send's text until its files were saved too, and recorded only those.
func TestATextOfVersion1IsRepeatedWithItsFiles(t *testing.T) {
	for file, repeats := range map[string]bool{"/tmp/tip/minutes.pdf": true, "/tmp/tip/other.pdf": false} {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/version1.toml")), 0o600))
		opened := testkit.Must(Open(path, nil))
		after := opened.State.Saved
		testkit.Must(0, opened.Update(func(c *Conversation) { c.State.Saved.Number++ })) // as `replies` does
		sending := testkit.Must(opened.Begin(t.Context(), []byte("tip"), at(file)))
		testkit.Must(0, sending.SendText(func(a Attempt) error {
			if (a.From.Saved == after) != repeats || (a.Key == "") != repeats || a.Salt != (message.Salt{}) {
				t.Errorf("with %s, the text follows message %d with the salt %x", file, a.From.Saved.Number, a.Salt)
			}
			if a.Guessed != repeats {
				t.Errorf("with %s, Guessed is %v", file, a.Guessed)
			}
			return nil
		}))
		sending.Close()
	}
}

// Version 1 recorded nothing of a text that it sent alone. Once a command has moved on past it, its repeat meets no fork.
func TestASendIsToldOfADoubleOnceATextOfVersion1IsPassedOver(t *testing.T) {
	next := func(c *Conversation) message.Position { return message.Position{Number: c.State.Saved.Number + 1} }
	replies := func(file *File) {
		testkit.Must(0, file.Update(func(c *Conversation) { c.AdoptInto(&c.State, next(c)) }))
	}
	send := func(file *File, outcomes ...error) {
		sending := testkit.Must(file.Begin(t.Context(), []byte("another"), nil))
		defer sending.Close()
		err := sending.SendText(func(Attempt) (err error) {
			if err, outcomes = outcomes[0], outcomes[1:]; !errors.Is(err, context.Canceled) {
				testkit.Must(0, file.Update(func(c *Conversation) { c.State.Saved = next(c) }))
			}
			return err
		})
		if err == nil {
			testkit.Must(0, errors.Join(sending.End(), sending.Finish()))
		}
	}
	for name, c := range map[string]struct {
		between func(*File)
		told    bool
	}{
		"by replies":          {replies, true},
		"by another text":     {func(file *File) { send(file, message.ErrForked, nil) }, true},
		"there was none":      {func(file *File) { send(file, nil) }, false},
		"after a failed send": {func(file *File) { send(file, context.Canceled); replies(file) }, true},
	} {
		for _, version1 := range []bool{true, false} {
			state := newState()
			if version1 {
				state = testkit.Must(message.ParseState(testkit.Must(parseDocument(testkit.Must(config.ReadText("testdata/version1.toml")))).Stream))
			}
			file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), state, nil))
			c.between(file)
			sending := testkit.Must(file.Begin(t.Context(), []byte("tip"), nil))
			if sending.Close(); sending.MayDouble != (c.told && version1) {
				t.Errorf("%s, begun by version 1: %v, MayDouble: %v", name, version1, sending.MayDouble)
			}
		}
	}
}

// Version 2 wrote the file. Its send had saved a text after message 1, and begun a file, when it was stopped.
func TestASendThatVersion2LeftIsRepeated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/version2.toml")), 0o600))
	for range 2 { // the second time, from what the first wrote
		file := testkit.Must(Open(path, nil))
		sending := testkit.Must(file.Begin(t.Context(), []byte("stopped"), at("/tip/stopped")))
		var text Attempt
		testkit.Must(0, sending.SendText(func(a Attempt) error { text = a; return nil }))
		upload := testkit.Must(sending.BeginFiles("/tip/stopped"))[0]
		sending.Close()
		again := text.Salt.Chain(text.From.Secret).Next(text.From.Saved, []byte("stopped"))
		if !sending.Repeats || text.Key != "" || again.Number != 2 || again != file.State.Saved || upload != (Upload{"65HISP3TDRGGRV4QDSIZ6QISN5", false}) {
			t.Errorf("the repeat sends message %v for %v, and the upload %v", again, file.State.Saved, upload)
		}
	}
}

// Version 3 wrote its note before it took the same parts out of the file.
func TestAPartThatVersion3LeftTwiceIsRepeatedOnce(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	left := record{ID: "EARLIER", Parts: []part{{Name: file.digest("minutes"), ResumeKey: "key"}}}
	sealed := file.noteKey("NOTE").Seal(0, testkit.Must(json.Marshal(left.save().Parts)), nil)
	testkit.Must(0, errors.Join(config.Note{Name: "NOTE", Beside: file.path}.Write(sealed), file.Update(func(c *Conversation) { c.sends = []record{left} })))
	for _, repeats := range []bool{true, false} {
		sending, uploads := beginFiles(t, file, "minutes")
		if sending.Repeats != repeats || (uploads[0].ResumeKey == "key") != repeats {
			t.Errorf("%+v has %v", sending, uploads)
		}
		testkit.Must(0, errors.Join(sending.End(), sending.Finish()))
	}
}

func TestALossWarnsOfTheFilesThatVersion1DidNotCount(t *testing.T) {
	c := testkit.Must(Open("testdata/version1.toml", nil))
	if gone := c.Explain(message.LossError{EarlierMessages: true, EarlierFiles: true}, c.State).GoneFiles; gone.Unsure == 0 || !gone.Unnumbered {
		t.Errorf("got %+v", gone)
	}
}

func TestAFileWhoseRepliesALossHasShiftedOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/shifted.toml")), 0o600))
	testkit.Must(0, testkit.Must(Open(path, nil)).Update(func(*Conversation) {}))
	if c := testkit.Must(Open(path, nil)); c.State.Received() <= c.State.Taken.Number || !c.earlierReplies.Forgotten {
		t.Errorf("it has had %d replies, of which it knows %+v", c.State.Received(), c.earlierReplies)
	}
}
