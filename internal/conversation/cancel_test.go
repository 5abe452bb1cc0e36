package conversation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// Each row is held up on its way, and its first letter is then cancelled. One of the rows arrives in the end.
func TestATextArrivesOnceBehindAnyNumberOfCancelledLetters(t *testing.T) {
	const cancels = maxEarlierPlaces + 3
	for late := range cancels {
		file, in := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil)), new(inbox)
		arrive := func(row []Attempt) (saved int, err error) {
			for ; saved < len(row); saved++ {
				if _, err = in.deliver(row[saved], string(row[saved].Text)); err != nil {
					break
				}
			}
			return saved, errors.Join(err, in.catchUp(file))
		}
		flush := func(deliver func([]Attempt) (int, error)) error {
			letters := testkit.Must(file.OpenNext())
			for _, letter := range letters {
				defer letter.Close()
			}
			_, err := file.SendTexts(letters, func(row []Attempt) (int, error) {
				if row[0].From.Saved.Number > file.State.Saved.Number {
					return 0, ErrPastTheEnd
				}
				return deliver(row)
			})
			return err
		}
		for i := range cancels {
			testkit.Must(file.Queue("", fmt.Append(nil, i), nil))
		}
		testkit.Must(file.Queue("", []byte("kept"), nil))
		var underWay [][]Attempt
		for range cancels {
			_ = flush(func(row []Attempt) (int, error) { underWay = append(underWay, row); return 0, errors.New("held up") })
			testkit.Must(file.Cancel(file.Queued()[0]))
		}
		testkit.Must(arrive(underWay[late]))
		if err := flush(arrive); err != nil || slices.Index(in.texts, "kept") != len(in.texts)-1 {
			t.Errorf("after row %d: %v, and the inbox has %q", late, err, in.texts)
		}
	}
}

// Each copy has other bytes, so with one resume key for all, each would use up one more of a file's restarts.
func TestASealedLetterThatIsQueuedAgainHasNewUploads(t *testing.T) {
	readers := seal.Cards{testkit.Must(seal.NewKey("alice")).Card()}
	file := testkit.Must(CreateFor(readers, filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil, 0))
	upload := func() Upload {
		id := testkit.Must(file.QueueSealed(file.Sealer(), "key", nil, []Enclosure{{Content: strings.NewReader("file")}}))
		letter := testkit.Must(file.OpenLetter(id))
		uploads := testkit.Must(letter.BeginFiles(letter.Files[0].Path))
		letter.Close()
		testkit.Must(file.Cancel(id))
		return uploads[0]
	}
	if first, second := upload(), upload(); first == second {
		t.Error("both copies have one resume key")
	}
}

func TestASendLeavesNoEnvelopeOfAForgottenConversation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	file := testkit.Must(CreateFor(seal.Cards{testkit.Must(seal.NewKey("alice")).Card()}, path, newState(), nil, 0))
	sending := testkit.Must(file.BeginSealed(t.Context(), file.Sealer(), "", []byte("tip"), nil))
	testkit.Must(0, os.Remove(path)) // as if it had been erased just before the envelope was written
	sending.Close()
	if notes := testkit.Must(config.Notes(path)); notes != nil {
		t.Errorf("%v is left", notes)
	}
}
