package conversation

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func openFixture(t *testing.T, name string) *File {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	if filepath.Ext(name) == "" {
		testkit.Must(0, os.CopyFS(filepath.Dir(path), os.DirFS("testdata/"+name)))
	} else {
		testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile("testdata/"+name)), 0o600))
	}
	return testkit.Must(Open(path, nil))
}

// Each fixture has a send of a text and a file that was stopped. Version 3 also has one that had got as far as its note.
func TestAnEarlierReleasesSendIsCarriedOnByItsCommandUntilAReply(t *testing.T) {
	for _, c := range []struct {
		fixture, text, path, resumeKey string
		place                          uint64
	}{
		{"version1.toml", "tip", "/tmp/tip/minutes.pdf", "M2XTFNJJVG74XFK3PWDB5JHFGT", 2},
		{"version2.toml", "stopped", "/tip/stopped", "65HISP3TDRGGRV4QDSIZ6QISN5", 2},
		{"version3", "stopped", "/tip/stopped", "HCWQNNBYJPCQ55HI2E2CZQ3CT3", 2},
		{"version3", "ended", "/tip/ended", "7ZTTFDYMHMUAKPWLDEMJ54O25G", 1},
		{"version4", "stopped", "/tip/stopped", "JPDUXGO542R6RTXGFCI34KS3F2", 2},
	} {
		for _, replied := range []bool{false, true} {
			file := openFixture(t, c.fixture)
			if replied {
				testkit.Must(0, file.Update(func(c *Conversation) { c.addToBook(bookEntry{name: message.Print{1}, standing: whole}) }))
			}
			carries := func(key, path string) bool {
				sending := begin(t, testkit.Must(Open(file.path, nil)), key, c.text, path)
				text, upload := sending.earlierText.Place == c.place, sending.Files[0].earlier.ResumeKey == c.resumeKey
				if text != upload {
					t.Errorf("%s: it has %+v and %+v", c.fixture, sending.earlierText, sending.Files[0].earlier)
				}
				return text
			}
			for _, key := range []string{"k", "k", "another"} {
				if key == "k" && replied {
					expectStopped(t, file, key, c.text, c.path)
				} else if carries(key, c.path) != (key == "k") {
					t.Errorf("%s, after a reply: %v: a script's letter under %q is taken wrongly", c.fixture, replied, key)
				}
			}
			if testkit.Must(0, file.Reload()); replied && !slices.ContainsFunc(file.keys, func(k drawnKey) bool { return carries(k.Key, c.path) }) {
				t.Errorf("%s: none of its stored keys carries it on", c.fixture)
			}
		}
	}
}

func expectStopped(t *testing.T, file *File, key, text, path string) {
	t.Helper()
	if _, err := testkit.Must(Open(file.path, nil)).Begin(t.Context(), nil, key, []byte(text), at(path)); !errors.Is(err, ErrEarlierSend) {
		t.Errorf("the letter under %q gets %v", key, err)
	}
}

func TestATextOfVersion1GoesOnlyWithItsOwnFiles(t *testing.T) {
	file := openFixture(t, "version1.toml")
	expectStopped(t, file, "first", "tip", "/tmp/tip/other.pdf") // its folder may have moved
	if sending := begin(t, file, "k", "tip", "/tmp/tip/other.pdf"); sending.earlierText.Prints != nil {
		t.Errorf("another letter has %+v", sending.earlierText)
	}
}

func TestATextOfVersion2IsLookedForUnderThePrintThatItHad(t *testing.T) {
	file := openFixture(t, "version2.toml")
	if sending := begin(t, file, "k", "stopped", "/tip/stopped"); !slices.Equal(sending.earlierText.Prints, []string{file.digestOfPrint(message.MessageItem(file.State.Saved).Print)}) {
		t.Errorf("it has %+v", sending.earlierText)
	}
}

// Version 5 stored that a queued letter's file was saved, but not its number.
func TestTheOutboxOfVersion5KnowsItsSavedFiles(t *testing.T) {
	c, saved := Conversation{State: newState()}, earlierSend{ID: "A", Letter: "A", Parts: []earlierPart{{Name: "file", ResumeKey: "key", Saved: true}}}
	digest := sha256.Sum256(append(c.State.Secret[:], "key"...))
	for _, history := range []struct {
		files uint64
		last  message.Hash
		want  []uint64
	}{{1, message.Hash{}, []uint64{1}}, {5, message.Hash(digest[:]), []uint64{5}}, {5, message.Hash{1}, nil}} {
		c.savedHead.Files, c.State.File.Hash = history.files, history.last
		c.outbox = []queued{c.convertQueued(saved)}
		if _, files := c.comingAgain(); !slices.Equal(files, history.want) {
			t.Errorf("after %d files, the outbox has %v", history.files, files)
		}
		c.savedHead = message.LedgerHead{}
		c.carryOnSaved(numbering{last: history.files}, nil, false)
		c.savedHead.Earlier.Files = message.Runs{{1, history.files}}
		if loss := testkit.Must(c.Lost(Finding{})); history.want == nil && (loss.Files != nil || loss.UncheckedFiles.Count() != history.files) {
			t.Errorf("any of them may come again, and the source is told %+v", *loss)
		} else if history.want != nil && (loss.UncheckedFiles != nil || loss.Files.Count() != history.files-1) {
			t.Errorf("the last comes again, and the source is told %+v", *loss)
		}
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
