package inert

import (
	"strings"
	"unicode/utf8"
)

// ShowBytes writes each byte that is not UTF-8 like \xfc, as Quote does, so that a text in an older encoding loses nothing.
func ShowBytes(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	const digits = "0123456789abcdef"
	var shown strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if r == utf8.RuneError && size == 1 {
			shown.Write([]byte{'\\', 'x', digits[text[0]>>4], digits[text[0]&15]})
		} else {
			shown.WriteString(text[:size])
		}
		text = text[size:]
	}
	return shown.String()
}
