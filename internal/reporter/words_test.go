package reporter

import (
	"slices"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func TestEveryCharacterIsFoundInEachOfItsFormsAndCases(t *testing.T) {
	t.Parallel()
	for r := range unicode.MaxRune {
		if text := "x" + string(r) + "y"; unicode.SimpleFold(r) != r || !norm.NFKD.IsNormalString(text) {
			for _, same := range []string{norm.NFC.String(text), norm.NFD.String(text), norm.NFKC.String(text), "X" + string(unicode.SimpleFold(r)) + "Y"} {
				if one, other := WordsOf(text), WordsOf(same); !slices.Equal(one, other) {
					t.Errorf("%U gives %+q, and %+q gives %+q", r, one, same, other)
				}
			}
		}
	}
}

func TestASearchIgnoresWhatAReaderWould(t *testing.T) {
	for written, typed := range map[string]string{
		"North\u00adgate": "northgate", "North\u200bgate": "northgate", "\u202bNorth\u2060gate\u202c": "northgate", "葛\U000e0100城": "葛城",
		"می\u200cخواهم": "میخواهم", "مُحَمَّـد": "محمد", "שָׁלוֹם": "שלום", "O’Neill": "o'neill", "e\u2011mail": "e-mail", "ＡＢＣﬁ": "abcfi", "ｶﾞ": "ガ",
	} {
		if got, want := WordsOf(written), WordsOf(typed); !slices.Equal(got, want) {
			t.Errorf("%+q gives %+q, want %+q", written, got, want)
		}
	}
	if slices.Equal(WordsOf("ガ"), WordsOf("カ")) || slices.Equal(WordsOf("कु"), WordsOf("क")) {
		t.Error("a mark that makes another letter is ignored")
	}
}
