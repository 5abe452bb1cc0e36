package conversation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// at returns files that have no identity.
func at(paths ...string) (files []Attachment) {
	for _, path := range paths {
		files = append(files, Attachment{Path: path})
	}
	return files
}

// interrupted begins a send of files, and dies.
func (c commands) interrupted(text string, files ...Attachment) (*Sending, []Upload) {
	sending := testkit.Must(testkit.Must(Open(c.path, nil)).Begin(c.Context(), []byte(text), files))
	defer sending.Close()
	var paths []string
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	return sending, testkit.Must(sending.BeginFiles(paths...))
}

func TestOnlyTheVeryFilesRepeatASendFromAnotherFolder(t *testing.T) {
	for name, next := range map[string]struct {
		text    string
		files   []Attachment
		repeats bool
	}{
		"moved":            {"tip", []Attachment{{Path: "/new/a", Identity: "1"}, {Path: "/new/b", Identity: "2"}}, true},
		"one moved":        {"tip", []Attachment{{Path: "/old/a", Identity: "1"}, {Path: "/new/b", Identity: "2"}}, true},
		"another text":     {"top", []Attachment{{Path: "/new/a", Identity: "1"}, {Path: "/new/b", Identity: "2"}}, false},
		"another file":     {"tip", []Attachment{{Path: "/new/a", Identity: "1"}, {Path: "/new/b", Identity: "3"}}, false},
		"another name":     {"tip", []Attachment{{Path: "/new/a", Identity: "1"}, {Path: "/new/c", Identity: "2"}}, false},
		"names swapped":    {"tip", []Attachment{{Path: "/new/a", Identity: "2"}, {Path: "/new/b", Identity: "1"}}, false},
		"fewer files":      {"tip", []Attachment{{Path: "/new/a", Identity: "1"}}, false},
		"one of them more": {"tip", []Attachment{{Path: "/new/a", Identity: "1"}, {Path: "/new/b", Identity: "2"}, {Path: "/link/b", Identity: "2"}}, false},
		"no identity":      {"tip", at("/new/a", "/new/b"), false},
	} {
		t.Run(name, func(t *testing.T) {
			withCommands(t, func(c commands) {
				_, begun := c.interrupted("tip", Attachment{Path: "/old/a", Identity: "1"}, Attachment{Path: "/old/b", Identity: "2"})
				again, uploads := c.interrupted(next.text, next.files...)
				if again.Repeats != next.repeats || again.MayDouble == next.repeats || slices.Equal(uploads, begun) != next.repeats {
					t.Errorf("%+v has %v after %v", again, uploads, begun)
				}
			})
		})
	}
}

func TestASendFollowsItsFileThroughChangesAndMoves(t *testing.T) {
	withCommands(t, func(c commands) {
		_, begun := c.interrupted("tip", Attachment{Path: "/old/a", Identity: "1"})
		for _, file := range []Attachment{{Path: "/old/a", Identity: "changed"}, {Path: "/new/a", Identity: "changed"}, {Path: "/new/a", Identity: "again"}, {Path: "/third/a", Identity: "again"}} {
			if again, uploads := c.interrupted("tip", file); !again.Repeats || !slices.Equal(uploads, begun) {
				t.Errorf("%v: %+v has %v after %v", file, again, uploads, begun)
			}
		}
		if other, _ := c.interrupted("tip", Attachment{Path: "/old/a", Identity: "other"}); other.Repeats {
			t.Error("another file, at the path that the first has left, passes for a repeat")
		}
	})
}

func TestAReplyErasesTheIdentitiesOfASend(t *testing.T) {
	withCommands(t, func(c commands) {
		c.interrupted("tip", Attachment{Path: "/old/a", Identity: "1"})
		<-c.reply()
		if text := testkit.Must(config.ReadText(c.path)); strings.Contains(text, "identity") || strings.Contains(text, "anywhere") {
			t.Errorf("the file holds\n%s", text)
		}
		if again, _ := c.interrupted("tip", Attachment{Path: "/new/a", Identity: "1"}); again.Repeats || !again.MayDouble {
			t.Errorf("after a reply: %+v", again)
		}
	})
}

func TestASendThatVersion3LeftMayDoubleFromAnotherFolder(t *testing.T) {
	for path, moved := range map[string]bool{"/tip/ended": false, "/moved/ended": true} {
		dir := t.TempDir()
		testkit.Must(0, os.CopyFS(dir, os.DirFS("testdata/version3")))
		file := testkit.Must(Open(filepath.Join(dir, "conversation.toml"), nil))
		sending := testkit.Must(file.Begin(t.Context(), []byte("ended"), at(path)))
		if sending.Close(); !sending.Repeats || sending.MayDouble != moved {
			t.Errorf("with %s: %+v", path, sending)
		}
		alone := testkit.Must(file.Begin(t.Context(), nil, at("/moved/stopped")))
		if alone.Close(); !alone.MayDouble {
			t.Errorf("with a file alone: %+v", alone)
		}
	}
}
