package inert

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

// Decode returns text as it is, unless it is UTF-16 with a byte order mark, as PowerShell and Notepad save it.
func Decode(text []byte) string {
	if decoded, err := unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Bytes(text); err == nil && !bytes.ContainsRune(decoded, utf8.RuneError) {
		text = decoded
	}
	return string(text)
}
