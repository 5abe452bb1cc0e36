package conversation

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
)

// Begin starts a send without a key.
func (f *File) Begin(ctx context.Context, text []byte, files []Attachment) (*Sending, error) {
	return f.BeginUnder(ctx, "", text, files)
}

// SendText is SendTexts for one.
func (s *Sending) SendText(deliver func(Attempt) error) error {
	_, err := s.file.SendTexts([]*Sending{s}, func(row []Attempt) (int, error) {
		if err := deliver(row[0]); err != nil {
			return 0, err
		}
		return 1, nil
	})
	return err
}

// inbox keeps one stream by the inbox's rule.
type inbox struct {
	texts     []string
	positions []message.Position
}

// deliver returns the number under which it holds text.
func (in *inbox) deliver(a Attempt, text string) (message.Position, error) {
	next := a.From.Secret.NameOf(a.Key, []byte(text)).Chain(a.From.Secret).Next(a.From.Saved, []byte(text))
	if int(next.Number) == len(in.positions)+1 {
		in.texts, in.positions = append(in.texts, text), append(in.positions, next)
	}
	if in.positions[next.Number-1] != next {
		return next, message.ErrForked
	}
	return next, nil
}

func (in *inbox) catchUp(file *File) error {
	return file.Update(func(c *Conversation) {
		if len(in.positions) > 0 {
			c.State.Saved = in.positions[len(in.positions)-1]
		}
	})
}

// Commands die at every step, or stay running. A text that has left may arrive at any later time, and replies are shown in between.
func TestEachFinishedSendDeliversItsTextOnce(t *testing.T) {
	errKilled := errors.New("killed")
	fates := []string{"under way", "before the receipt", "after the receipt", "after End", "running", "finished"}
	rapid.Check(t, func(r *rapid.T) {
		path, in := filepath.Join(t.TempDir(), "conversation.toml"), new(inbox)
		testkit.Must(Create(path, newState(), nil))
		var underWay, running []func()
		finished, claimed, beforeReply, replied := map[string]int{}, map[uint64]bool{}, uint64(0), false
		send := func(text, fate string) (repeats bool) {
			file := testkit.Must(Open(path, nil))
			sending := testkit.Must(file.Begin(t.Context(), []byte(text), nil))
			var place message.Position
			err := sending.SendText(func(a Attempt) (err error) {
				if fate == "under way" {
					underWay = append(underWay, func() { _, _ = in.deliver(a, text) })
					return errKilled
				} else if place, err = in.deliver(a, text); fate == "before the receipt" {
					return errKilled
				}
				return errors.Join(err, in.catchUp(file))
			})
			if err == nil && place.Number <= beforeReply {
				r.Fatalf("%q passed for message %d, which is older than a reply", text, place.Number)
			}
			finish := func() {
				testkit.Must(0, errors.Join(sending.End(), sending.Finish()))
				if claimed[place.Number] {
					r.Fatalf("two commands finished with message %d of %q", place.Number, in.texts)
				}
				claimed[place.Number] = true
				finished[text]++
			}
			switch fate {
			case "running":
				running = append(running, finish)
			case "finished":
				finish()
			case "after End":
				testkit.Must(0, sending.End())
				fallthrough
			default:
				sending.Close()
			}
			return sending.Repeats
		}
		texts := []string{"a", "b", "c"}
		for range rapid.IntRange(1, 8).Draw(r, "commands") {
			send(rapid.SampledFrom(texts).Draw(r, "text"), rapid.SampledFrom(fates).Draw(r, "fate"))
			if len(underWay) > 0 && rapid.Bool().Draw(r, "a late arrival") {
				rapid.SampledFrom(underWay).Draw(r, "which")()
			}
			if rapid.IntRange(0, 7).Draw(r, "a reply") == 7 {
				testkit.Must(0, testkit.Must(Open(path, nil)).BeforeReply(t.Context(), 0))
				beforeReply, replied = uint64(len(in.texts)), true
			}
		}
		for _, finish := range running {
			finish()
		}
		for _, text := range texts {
			for send(text, "finished") {
			}
		}
		for _, arrive := range underWay {
			arrive()
		}
		for _, text := range texts {
			if got := strings.Count(strings.Join(in.texts, ""), text); got != finished[text] && !replied {
				r.Fatalf("%d sends of %q finished, and the inbox has %q", finished[text], text, in.texts)
			}
		}
		if left := testkit.Must(os.ReadDir(filepath.Dir(path))); len(left) != 1 || len(testkit.Must(Open(path, nil)).sends) > 0 {
			r.Fatalf("something is still unfinished, among %v", left)
		}
	})
}

func beginFiles(t *testing.T, file *File, paths ...string) (*Sending, []Upload) {
	sending := testkit.Must(file.Begin(t.Context(), nil, at(paths...)))
	t.Cleanup(sending.Close)
	return sending, testkit.Must(sending.BeginFiles(paths...))
}

func TestOnlyADeadCommandsUnfinishedUploadPassesToAnother(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	first, begun := beginFiles(t, file, "saved", "big")
	testkit.Must(0, file.Update(func(c *Conversation) { first.FileSaved(c, "saved", 1) }))
	if beside, uploads := beginFiles(t, file, "saved", "big"); beside.Repeats || beside.MayDouble || uploads[0] == begun[0] || uploads[1].ResumeKey == begun[1].ResumeKey {
		t.Errorf("beside a running command: %+v", beside)
	}
	first.Close()
	testkit.Must(0, file.BeforeReply(t.Context(), 0))
	later, uploads := beginFiles(t, file, "saved", "big")
	if later.Repeats || !later.MayDouble || uploads[0].ResumeKey == begun[0].ResumeKey || uploads[1] != (Upload{begun[1].ResumeKey, true}) {
		t.Errorf("after a reply: %+v with %v, which were %v", later, uploads, begun)
	}
}

// A power cut keeps what was synced, and can undo the removal of a name.
func TestAFinishedSendIsNeverRepeatedAfterAPowerCut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	file := testkit.Must(Create(path, newState(), nil))
	first, begun := beginFiles(t, file, "minutes")
	testkit.Must(0, first.End())
	note, kept := testkit.Must(filepath.Glob(filepath.Join(filepath.Dir(path), ".*.note")))[0], filepath.Join(filepath.Dir(path), "kept")
	testkit.Must(0, errors.Join(os.Link(note, kept), first.Finish(), os.Rename(kept, note)))
	if left := testkit.Must(os.ReadFile(note)); !config.Erased(left) {
		t.Errorf("the note's blocks hold %q", left)
	}
	beginFiles(t, file, "another command comes first")
	if second, uploads := beginFiles(t, file, "minutes"); second.Repeats || !second.MayDouble || slices.Equal(uploads, begun) {
		t.Errorf("the next command: %+v", second)
	}
}

// Version 3 wrote the folder. One send had saved its text and begun its file, and another had got as far as its note.
func TestSendsThatVersion3LeftAreRepeatedUntilAReply(t *testing.T) {
	for _, replied := range []bool{false, true} {
		dir := t.TempDir()
		testkit.Must(0, os.CopyFS(dir, os.DirFS("testdata/version3")))
		file := testkit.Must(Open(filepath.Join(dir, "conversation.toml"), nil))
		if replied {
			testkit.Must(0, file.BeforeReply(t.Context(), 0))
		}
		for number, send := range [][2]string{{"ended", "7ZTTFDYMHMUAKPWLDEMJ54O25G"}, {"stopped", "HCWQNNBYJPCQ55HI2E2CZQ3CT3"}} {
			sending := testkit.Must(file.Begin(t.Context(), []byte(send[0]), at("/tip/"+send[0])))
			var after uint64
			var keyed bool
			testkit.Must(0, sending.SendText(func(a Attempt) error {
				after, keyed = a.From.Saved.Number, a.Key != ""
				return nil
			}))
			upload := testkit.Must(sending.BeginFiles("/tip/" + send[0]))[0]
			if sending.Repeats == replied || keyed != replied || (after == uint64(number)) == replied || upload != (Upload{send[1], replied}) {
				t.Errorf("with a reply: %v, %q follows message %d, with %v", replied, send[0], after, upload)
			}
			testkit.Must(0, errors.Join(sending.End(), sending.Finish()))
		}
	}
}

// The first command to show that the upload is its own keeps it: the dead one by its repeat, or the other by finding it unfinished.
func TestADeadCommandKeepsItsUploadUntilAnotherCarriesItOn(t *testing.T) {
	for _, carried := range []bool{false, true} {
		file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
		first, begun := beginFiles(t, file, "scan")
		first.Close()
		other, uploads := beginFiles(t, file, "scan", "more")
		if uploads[0] != (Upload{begun[0].ResumeKey, true}) {
			t.Fatalf("the other command has %v after %v", uploads, begun)
		} else if carried {
			testkit.Must(0, other.CarriesOn("scan"))
		}
		if _, again := beginFiles(t, file, "scan"); (again[0] == begun[0]) == carried {
			t.Errorf("carried on: %t, and the repeat has %v after %v", carried, again, begun)
		}
		if err := other.CarriesOn("scan"); !carried && !errors.Is(err, ErrOthersUpload) {
			t.Errorf("after the repeat has taken its upload back, the other command got %v", err)
		}
	}
}
