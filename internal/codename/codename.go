// Package codename draws and reads the seven words from which all of a conversation's keys follow.
package codename

import (
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/passlock"
)

// Length is how many words a codename has. They hold 90.4 bits.
const Length = 7

// salt is the same for every newsroom, since each key and address in an invitation can change. See journal/codename.md.
const salt = "lanternpost codename 1"

//go:embed eff_large_wordlist.txt
var effList string

// list leaves out the four words with a hyphen, so that anything but a letter can stand between words.
var list = sync.OnceValue(func() []string {
	return slices.DeleteFunc(strings.Fields(effList), func(word string) bool { return strings.Contains(word, "-") })
})

// ErrMistyped means that a text is no codename at all.
var ErrMistyped = errors.New("not a codename")

// Codename is comparable, and never prints.
type Codename struct{ words [Length]string }

// Draw returns a random one.
func Draw() (c Codename) {
	for i := range c.words {
		at, _ := rand.Int(rand.Reader, big.NewInt(int64(len(list())))) // that reader cannot fail
		c.words[i] = list()[at.Int64()]
	}
	return c
}

// mostTyped bounds the work, since one character can stand for 18.
const mostTyped = 16 << 10

// Parse ignores all but the letters, and their case. It corrects nothing, but may suggest a word.
func Parse(text string) (c Codename, _ error) {
	if len(text) > mostTyped {
		return c, fmt.Errorf("a codename has %d words, and this is far longer%.0w", Length, ErrMistyped)
	}
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKC.String(text))
	words := strings.FieldsFunc(visible, func(r rune) bool { return !unicode.IsLetter(r) })
	if respaced := split(strings.Join(words, "")); len(respaced) == Length {
		return Codename{[Length]string(respaced)}, nil
	}
	for i, word := range words {
		if len(words) == Length && !slices.Contains(list(), word) {
			return c, fmt.Errorf("word %d is not one that codenames use, so check its spelling%s%.0w", i+1, suggest(word), ErrMistyped)
		}
	}
	return c, fmt.Errorf("a codename has %d words, and this has %d%.0w", Length, len(words), ErrMistyped)
}

// split returns nil unless letters are at most Length words of the list. No word begins another, so there is only one way.
func split(letters string) (words []string) {
	for letters != "" {
		at := slices.IndexFunc(list(), func(word string) bool { return strings.HasPrefix(letters, word) })
		if at < 0 || len(words) == Length {
			return nil
		}
		words, letters = append(words, list()[at]), letters[len(list()[at]):]
	}
	return words
}

func suggest(typed string) string {
	near := slices.DeleteFunc(slices.Clone(list()), func(word string) bool { return !isOneSlipApart(typed, word) })
	if len(near) == 0 {
		return ""
	}
	return ". It may be " + strings.Join(near, " or ")
}

// isOneSlipApart reports whether one letter is missing, added or changed, or two are swapped.
func isOneSlipApart(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && b == a[1:]+a[:1]
}

// Words returns them, to be shown to their owner.
func (c Codename) Words() []string { return c.words[:] }

// Secret is slow, and takes 64 MiB.
func (c Codename) Secret() crypt.Secret {
	return passlock.Stretch(strings.Join(c.words[:], " "), salt)
}

// Format implements fmt.Formatter, and hides the words.
func (Codename) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[codename]") }
