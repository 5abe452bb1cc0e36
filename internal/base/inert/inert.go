// Package inert shows a stranger's text and file names so that they cannot act
// on a terminal or a path.
package inert

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/width"
)

const maxStem, maxExtension = 100, 16 // bytes

// Line returns text as one line, with whatever could move the cursor, reorder
// the line or hide in it spelt out as an escape.
func Line(text string) string {
	var line strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case r == utf8.RuneError && size == 1:
			fmt.Fprintf(&line, `\x%02x`, text[0])
		case isHarmless(r):
			line.WriteRune(r)
		default:
			line.WriteString(strings.Trim(fmt.Sprintf("%+q", r), "'"))
		}
		text = text[size:]
	}
	return line.String()
}

// isHarmless allows the two joiners, which Persian and emoji need.
func isHarmless(r rune) bool { return unicode.IsGraphic(r) || r == '\u200c' || r == '\u200d' }

// Name is Line with each backslash doubled, so that no text can pass for the escapes of another.
func Name(text string) string { return Line(strings.ReplaceAll(text, `\`, `\\`)) }

// JSON returns value as one line of JSON, in which all that Line would escape is escaped.
func JSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	var line strings.Builder
	for _, r := range string(encoded) {
		if isHarmless(r) {
			line.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&line, `\u%04x`, unit)
		}
	}
	return line.String(), err
}

const bar = "  | "

// Quote returns text with a bar before each line, so that none of it can pass
// for the program's own output. It keeps apart any two texts that differ in more than
// tabs, line endings and a byte order mark. For a terminal, Fold it.
func Quote(text string) string {
	var quoted strings.Builder
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		quoted.WriteString(bar + Name(strings.ReplaceAll(line, "\t", "    ")) + "\n")
	}
	return quoted.String()
}

// Fold breaks each line before a terminal of that width would, between words where it can, and puts
// a bar before each further row. With no columns, the lines stay whole.
func Fold(lines string, columns int) string {
	if columns <= 0 {
		return lines
	}
	var folded []string
	for line := range strings.SplitSeq(lines, "\n") {
		for start, more := "", true; more; start, more = bar, line != "" {
			end := rowEnd(line, columns-1-len(start))
			folded, line = append(folded, start+line[:end]), line[end:]
		}
	}
	return strings.Join(folded, "\n")
}

// rowEnd returns how many bytes of line go in a row. Terminals differ on marks and symbols, so it takes their widest.
func rowEnd(line string, room int) int {
	afterSpace := 0
	for i, r := range line {
		room--
		if kind := width.LookupRune(r).Kind(); kind == width.EastAsianWide || kind == width.EastAsianFullwidth || r > unicode.MaxASCII && unicode.IsSymbol(r) {
			room--
		}
		if room < 0 && i > 0 {
			return cmp.Or(afterSpace, i)
		} else if r == ' ' && i > len(bar) {
			afterSpace = i + 1
		}
	}
	return len(line)
}

// FileName returns prefix, a hyphen, and what is harmless of name on any system
// and in any shell. The prefix keeps it from being hidden, an option or a device.
func FileName(prefix, name string) string {
	name = strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark) || r == '.' || r == '-' {
			return r
		}
		return '_'
	}, name[strings.LastIndexAny(name, `/\`)+1:])
	extension := path.Ext(name)
	stem := strings.TrimSuffix(name, extension)
	return strings.TrimRight(prefix+"-"+cut(stem, maxStem)+cut(extension, maxExtension), ".-")
}

func cut(text string, size int) string { return strings.ToValidUTF8(text[:min(len(text), size)], "") }
