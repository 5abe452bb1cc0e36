package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestLongNamesThatStartAlikeKeepTheirOwnHiddenFiles(t *testing.T) {
	for _, length := range []int{232, 233, 242, 243, 244, 245, maxName} { // around the last that fits, for each kind
		dir := t.TempDir()
		start := filepath.Join(dir, strings.Repeat("a", length-1))
		notes := []Note{{"word", start + "1"}, {"word", start + "2"}}
		for _, note := range notes {
			check(t, WriteSecret(note.Beside, []byte("old")))
			check(t, UpdateSecret(note.Beside, func([]byte) ([]byte, error) { return []byte("new"), nil }))
			check(t, note.Write([]byte("x")))
			if earlier := "." + filepath.Base(note.Beside) + ".word.note"; len(earlier) <= maxName && IsMissing(filepath.Join(dir, earlier)) {
				t.Errorf("%d bytes: a note is not where earlier releases put it", length)
			}
		}
		for _, note := range notes {
			if listed, err := Notes(note.Beside); !slices.Equal(listed, []Note{note}) {
				t.Errorf("%d bytes: the notes are %v, %v", length, listed, err)
			}
			check(t, Erase(note.Beside))
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%d bytes: erasing leaves %v", length, left)
		}
	}
}
