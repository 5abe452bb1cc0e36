package conversation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/testkit"
)

// Flushes die at every step. What has left may arrive at any later time, and sends without the outbox and replies come in between.
func TestAnOutboxDeliversEachTextOnceAndInOrder(t *testing.T) {
	errKilled := errors.New("killed")
	rapid.Check(t, func(r *rapid.T) {
		path, in := filepath.Join(t.TempDir(), "conversation.toml"), new(inbox)
		file := testkit.Must(Create(path, newState(), nil))
		arrive := func(row []Attempt) (int, error) {
			for saved, a := range row {
				if _, err := in.deliver(a, string(a.Text)); err != nil {
					return saved, err
				}
			}
			return len(row), nil
		}
		deliver := func(row []Attempt) (int, error) {
			saved, err := arrive(row)
			return saved, errors.Join(err, in.catchUp(file))
		}
		flush := func(deliver func([]Attempt) (int, error), retire bool) {
			if letters := testkit.Must(file.OpenNext()); letters != nil {
				if saved, err := file.SendTexts(letters, deliver); retire {
					testkit.Must(0, errors.Join(err, file.Retire(letters[:len(saved)], 0)))
				}
				for _, letter := range letters {
					letter.Close()
				}
			}
		}
		var queued []string
		var underWay [][]Attempt
		steps := rapid.SliceOfN(rapid.SampledFrom([]string{"queue", "leave", "arrive", "send", "receipt", "reply", "flush"}), 4, 10).Draw(r, "steps")
		for _, step := range append([]string{"queue", "queue"}, steps...) {
			switch step {
			case "queue":
				queued = append(queued, fmt.Sprint(len(queued)))
				testkit.Must(file.Queue("", []byte(queued[len(queued)-1]), nil))
			case "leave":
				flush(func(row []Attempt) (int, error) { underWay = append(underWay, row); return 0, errKilled }, false)
			case "arrive":
				if underWay != nil {
					row := underWay[rapid.IntRange(0, len(underWay)-1).Draw(r, "which")]
					_, _ = arrive(row[:rapid.IntRange(1, len(row)).Draw(r, "how many")])
				}
			case "send":
				sending := testkit.Must(file.Begin(t.Context(), []byte("other"), nil))
				testkit.Must(file.SendTexts([]*Sending{sending}, deliver))
				testkit.Must(0, errors.Join(sending.End(), sending.Finish()))
			case "reply":
				testkit.Must(0, file.BeforeReply(t.Context(), 0))
			default:
				flush(deliver, step == "flush")
			}
		}
		for file.Queued() != nil {
			flush(deliver, true)
		}
		for _, row := range underWay {
			_, _ = arrive(row)
		}
		left := testkit.Must(os.ReadDir(filepath.Dir(path)))
		if got := slices.DeleteFunc(slices.Clone(in.texts), func(text string) bool { return text == "other" }); !slices.Equal(got, queued) || len(left) != 1 {
			r.Fatalf("the inbox has %q of %q, and the folder %v", in.texts, queued, left)
		}
	})
}

func TestAFullOutboxRefusesALetterAndKeepsTheOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	file := testkit.Must(Create(path, newState(), NewKey("x")))
	first := testkit.Must(file.Queue("key", []byte("first"), nil))
	testkit.Must(0, file.Update(func(c *Conversation) {
		c.letters = fullNumbering(maxLetters)
		parts := slices.Repeat([]part{{Name: first, Base: first, Identity: first, ResumeKey: first, Saved: true}}, MaxFiles)
		c.sends[0].Parts = slices.Repeat([]part{{Name: first, Keyed: true}}, 1+maxEarlierPlaces)
		c.sends = append(slices.Repeat(c.sends, MaxQueued), slices.Repeat([]record{{ID: "ABANDONED", Parts: parts}}, 3)...)
		c.sends[0].Parts = parts
	}))
	_, err := file.Queue("", []byte("one more"), nil)
	if !errors.Is(err, ErrOutboxFull) || len(file.Queued()) != MaxQueued || testkit.Must(file.Queue("key", []byte("first"), nil)) != first {
		t.Errorf("%v, with %d letters", err, len(file.Queued()))
	} else if left := testkit.Must(os.ReadDir(filepath.Dir(path))); len(left) != 2 {
		t.Errorf("the folder has %v", left)
	}
}
