package reporter

import (
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// searchBytes is how much of each text a search covers, and sourceBytes how much of a source's distinct words.
const searchBytes, sourceBytes = 16 << 10, 256 << 10

// WordsOf splits a text for a search, which ignores letter case, accents and how a letter is encoded.
func WordsOf(text string) []string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.Fields(strings.ToLower(text))
	}
	return strings.Fields(norm.NFC.String(strings.Map(func(r rune) rune {
		if r == 'ı' { // whose capital is I
			return 'i'
		} else if '\u0300' <= r && r <= '\u036f' {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(text)))))
}

// vocabulary collects a source's distinct words.
type vocabulary struct {
	words strings.Builder
	has   map[string]bool
	full  bool // some are left out
}

func (v *vocabulary) add(text string) {
	if v.full {
		return
	} else if v.has == nil {
		v.has = map[string]bool{}
	}
	for _, word := range WordsOf(cut(text, searchBytes)) {
		if v.has[word] {
			continue
		} else if v.full = v.words.Len()+len(word) >= sourceBytes; v.full {
			return
		}
		v.has[word] = true
		v.words.WriteString(word + " ")
	}
}

// Matches reports whether a source has written all of some [WordsOf], or they are all of its name: whole words, or four or more of the first digits.
func (s *Source) Matches(words []string) bool {
	if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(s.Words, word) }) {
		return true
	}
	name := WordsOf(NameOf(s.Stream.ID))
	return !slices.ContainsFunc(words, func(word string) bool {
		return !slices.Contains(name, word) && (len(word) < 4 || !strings.HasPrefix(s.Stream.ID.String(), word))
	})
}
