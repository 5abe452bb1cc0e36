package codename

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

const example = "abacus yoyo zoom gravel lantern outer pebble"

// A change of either would strand sources who have only their words.
func TestTheListAndTheDerivationNeverChange(t *testing.T) {
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(list(), " ")))); sum != "dc76fed855bc63843490b1d9aa27972501aa2894e98eaceca12a8a4fd24ea9e1" {
		t.Errorf("the list has the digest %s", sum)
	}
	secret := testkit.Must(Parse(example)).Secret()
	if got := fmt.Sprintf("%x", secret[:]); got != "0f9b3e1bf3645fe4414a1549d6c1583e61828b446e2988bc93d770703b73aa59" {
		t.Errorf("the secret is %s", got)
	}
}

func TestDrawnWordsHaveNinetyBitsAndNeverPrint(t *testing.T) {
	if bits := Length * math.Log2(float64(len(list()))); bits < 90 {
		t.Errorf("%.1f bits", bits)
	}
	name := Draw()
	if again, err := Parse(strings.Join(name.Words(), " ")); err != nil || again != name || Draw() == name {
		t.Errorf("it reads back differently, or was drawn twice: %v", err)
	}
	if printed := fmt.Sprintf("%v %+v %#v", name, &name, name); printed != "[codename] [codename] [codename]" {
		t.Error(printed)
	}
}

func TestWordsAreReadAsPeopleTypeThem(t *testing.T) {
	for _, typed := range []string{
		strings.ToUpper(example), "\ufeff  " + example + ".\r\n", strings.ReplaceAll(example, " ", "-"), strings.ReplaceAll(example, " ", ",\u00a0\t"),
		"1. Abacus\n2. yoyo\n3. zoom\n4. gra\u00advel\n5. ｌａｎｔｅｒｎ\n6. outer\n7. pebble",
		strings.Replace(example, " ", "", 1), strings.ReplaceAll(example, " ", ""), strings.Replace(example, "yoyo", "yo-yo", 1), strings.Replace(example, "lantern", "lan tern", 1),
	} {
		if name, err := Parse(typed); err != nil || strings.Join(name.Words(), " ") != example {
			t.Errorf("%q gives %q, %v", typed, name.Words(), err)
		}
	}
	for typed, want := range map[string]string{
		strings.Repeat("\ufdfa", 10_000): "far longer",
		"":                               "this has 0", example + " zoom": "this has 8", strings.TrimPrefix(example, "abacus"): "this has 6", example + "s zoom": "this has 8",
		strings.Replace(example, "lantern", "latnern", 1):  "word 5 is not one that codenames use, so check its spelling. It may be lantern",
		strings.Replace(example, "abacus", "abakus", 1):    "word 1 is not one that codenames use, so check its spelling. It may be abacus",
		strings.Replace(example, "pebble", "pebbles", 1):   "It may be pebble",
		strings.Replace(example, "pebble", "xxxxxéxxx", 1): "word 7",
	} {
		if _, err := Parse(typed); !errors.Is(err, ErrMistyped) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", typed, err, want)
		}
	}
}

// Words can therefore be told apart in only one way, however they are spaced.
func TestNoWordBeginsAnother(t *testing.T) {
	sorted := slices.Sorted(slices.Values(list()))
	for i, word := range sorted[1:] {
		if strings.HasPrefix(word, sorted[i]) {
			t.Errorf("%s begins %s", sorted[i], word)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Add("Ábacus-yoyo\x00zoom 4 gravel lantern outer pebbel")
	f.Fuzz(func(t *testing.T, typed string) {
		if name, err := Parse(typed); err == nil && testkit.Must(Parse(strings.Join(name.Words(), " "))) != name || err != nil && !errors.Is(err, ErrMistyped) {
			t.Errorf("%q gives %q, %v", typed, name.Words(), err)
		}
	})
}
