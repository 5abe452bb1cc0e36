package inbox

import (
	"bytes"
	"strconv"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// isUnicode reports whether the strings in some JSON decode exactly. The decoder turns bad UTF-8, and an
// escape of half a surrogate pair, into U+FFFD. So different keys would become one.
func isUnicode(json []byte) bool {
	const escapeSize = len(`\u0000`)
	escaped := func(text []byte) rune {
		if len(text) < escapeSize || !bytes.HasPrefix(text, []byte(`\u`)) {
			return 0
		}
		code, _ := strconv.ParseUint(string(text[2:escapeSize]), 16, 16) // the decoder refuses what is no number
		return rune(code)
	}
	for i := 0; i < len(json); i++ {
		if json[i] != '\\' {
			continue
		}
		if first := escaped(json[i:]); utf16.IsSurrogate(first) {
			if i += escapeSize; utf16.DecodeRune(first, escaped(json[i:])) == unicode.ReplacementChar {
				return false
			}
		}
		i++ // which may be another backslash
	}
	return utf8.Valid(json)
}
