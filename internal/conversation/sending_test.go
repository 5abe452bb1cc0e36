package conversation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// at returns files whose content is the name of their folder.
func at(paths ...string) (files []Attachment) {
	for _, path := range paths {
		content := filepath.Base(filepath.Dir(path))
		files = append(files, Attachment{Name: filepath.Base(path), Path: path, Content: content, Data: strings.NewReader(content), Size: int64(len(content))})
	}
	return files
}

func begin(t *testing.T, file *File, key, text string, paths ...string) *Sending {
	var words []byte
	if text != "" {
		words = []byte(text)
	}
	sending := testkit.Must(file.Begin(t.Context(), file.Sealer(), key, words, at(paths...)))
	sending.Close()
	return sending
}

func newSealedFile(t *testing.T) *File {
	return testkit.Must(CreateFor(seal.Masthead{Reporters: seal.Cards{testkit.Must(seal.NewKey("alice")).Card()}}, filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil, 0))
}

func TestALetterNamesItsPartsAlikeInEveryRun(t *testing.T) {
	for _, file := range []*File{testkit.Must(Create(filepath.Join(t.TempDir(), "c"), newState(), nil)), newSealedFile(t)} {
		namesOf := func(key string, paths ...string) []string {
			sending := begin(t, file, key, "tip", paths...)
			names := []string{string(sending.textName[:])}
			for _, part := range sending.Files {
				names = append(names, part.resumeKey+part.identity)
			}
			return names
		}
		first := namesOf("k", "/a/x", "/b/x", "/other/a/x")
		if moved := namesOf("k", "/new/a/x", "/new/b/x", "/a/x"); !slices.Equal(moved, first) {
			t.Errorf("%q became %q", first, moved)
		}
		all := slices.Concat(first, namesOf("other", "/a/x", "/b/x"))
		if slices.Sort(all); len(slices.Compact(slices.Clone(all))) != len(all) {
			t.Errorf("some parts share a name: %q", all)
		}
	}
}

// The fifth release counted a queued letter's files of one name, whatever their content.
func TestANamesakeAlsoHasItsTagOfVersion5(t *testing.T) {
	c, met := Conversation{State: newState()}, twins{}
	met.add("image.png", "one")
	namesakes := met.namesakes("image.png")
	if label := c.fileLabel("key", "image.png", met.add("image.png", "another"), namesakes); label.Was != c.digest("\x0d2 key") || label.Tag != c.digest("\x0d1 key") {
		t.Errorf("the second image has %+v", label)
	}
}

func TestTheEnvelopesOfAnUnfinishedSendGoAfterAWeek(t *testing.T) {
	file := newSealedFile(t)
	begin(t, file, "old", "", "/a/x")
	old, long := testkit.Must(filepath.Glob(filepath.Join(filepath.Dir(file.path), ".*.note"))), time.Now().Add(-envelopeLife-time.Hour)
	begin(t, file, "recent", "", "/a/x")
	testkit.Must(0, os.Chtimes(old[0], long, long))
	begin(t, file, "next", "tip")
	if notes := testkit.Must(config.Notes(file.path)); len(notes) != 1 || !config.IsMissing(old[0]) {
		t.Errorf("%v is left", notes)
	}
}

func TestASendLeavesNoEnvelopeOfAForgottenConversation(t *testing.T) {
	file := newSealedFile(t)
	sending := testkit.Must(file.Begin(t.Context(), file.Sealer(), "k", nil, at("/a/x")))
	testkit.Must(0, os.Remove(file.path)) // as if it had been erased just before the envelope was written
	sending.Close()
	if notes := testkit.Must(config.Notes(file.path)); notes != nil {
		t.Errorf("%v is left", notes)
	}
}
