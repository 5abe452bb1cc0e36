package reporter

import (
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// searchBytes is how much of each text a search covers, and sourceBytes how much of a source's distinct words.
const searchBytes, sourceBytes = 16 << 10, 256 << 10

// indexBytes bounds all sources' words together. The wordiest give way first.
const indexBytes = 32 << 20

// WordsOf splits a text for a search, which ignores letter case, accents, invisible characters and how a letter is encoded.
func WordsOf(text string) []string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.FieldsFunc(strings.ToLower(text), isGap)
	}
	return strings.FieldsFunc(norm.NFC.String(strings.Map(plainRune, cases.Fold().String(norm.NFKD.String(text)))), isGap)
}

// plainRune takes one of a text that is decomposed and folded.
func plainRune(r rune) rune {
	switch {
	case r < utf8.RuneSelf, r == '\u3099', r == '\u309a': // those two make other kana
		return r
	case r == 'ı': // whose capital is I
		return 'i'
	case r == '‘', r == '’', r == 'ʼ':
		return '\''
	case r == '‐':
		return '-'
	case r == '\u0640', // which only stretches an Arabic word
		unicode.In(r, unicode.Inherited, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point),
		unicode.Is(unicode.Mn, r) && unicode.In(r, unicode.Hebrew, unicode.Arabic):
		return -1
	}
	return unicode.ToLower(r) // folding turns Cherokee's capitals and small letters into each other
}

func isGap(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }

// vocabulary collects a source's distinct words.
type vocabulary struct {
	words strings.Builder
	has   map[string]bool
	full  bool // the latest are left out
	cut   bool // so are those past the start of a long text
}

func (v *vocabulary) resume(words string, full, cut bool) {
	v.has, v.full, v.cut = map[string]bool{}, full, cut
	v.words.WriteString(words)
	for word := range strings.FieldsSeq(words) {
		v.has[word] = true
	}
}

func (v *vocabulary) add(text string) {
	if v.full {
		return
	} else if v.has == nil {
		v.has = map[string]bool{}
	}
	v.cut = v.cut || len(text) > searchBytes
	for _, word := range WordsOf(cut(text, searchBytes)) {
		if v.has[word] {
			continue
		} else if v.full = v.words.Len()+len(word) >= sourceBytes; v.full {
			return
		}
		v.has[strings.Clone(word)] = true // or it would hold on to all of its text
		v.words.WriteString(word + " ")
	}
}

// boundWords trims the wordiest sources while there are too many words in all. The caller holds the lock.
func (d *Desk) boundWords() {
	if d.wordBytes <= indexBytes {
		return
	}
	within := func(share int) (total int) {
		for _, source := range d.index.Sources {
			total += min(len(source.Words), share)
		}
		return total
	}
	if d.wordBytes = within(sourceBytes); d.wordBytes <= indexBytes {
		return
	}
	share := sort.Search(sourceBytes, func(share int) bool { return within(share+1) > indexBytes*7/8 })
	for id, source := range d.index.Sources {
		if len(source.Words) > share {
			trimmed := *source
			trimmed.Words, trimmed.Wordy, trimmed.Trimmed = strings.Clone(cut(source.Words, share)), true, true
			d.index.Sources[id] = &trimmed
		}
	}
	d.wordBytes = within(share)
}

// regrowWords has the trimmed sources read again, if all of their words would now fit.
func (d *Desk) regrowWords() {
	d.changeIf(func() bool {
		var trimmed []*Source
		total := 0
		for _, source := range d.index.Sources {
			if total += len(source.Words); source.Trimmed {
				total, trimmed = total+sourceBytes, append(trimmed, source)
			}
		}
		if total > indexBytes*7/8 {
			return false
		}
		for _, source := range trimmed {
			again := *source
			again.Stale, again.Trimmed, again.Progress = true, false, nil
			d.index.Sources[source.Stream.ID] = &again
		}
		return len(trimmed) > 0
	})
}

// IsPartlySearched reports whether the source may have written a word that Matches does not know.
func (s *Source) IsPartlySearched() bool { return s.Wordy || s.Partial || s.IsUnfinished() }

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
