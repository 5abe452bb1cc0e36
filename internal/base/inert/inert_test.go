package inert

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func TestQuote(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeffone\r\n\r\ntwo\r\n": "  | one\n  | \n  | two\n",
		"\x1b]0;title\a\rfake":     `  | \x1b]0;title\a\rfake` + "\n",
		"\xd6 " + `\xd6`:           `  | \xd6 \\xd6` + "\n",
		"\u009b2J \x9b \u202egpj":  `  | \u009b2J \x9b \u202egpj` + "\n",
		"می\u200cخواهم 你好":         "  | می\u200cخواهم 你好\n",
	} {
		if got := Quote(text); got != want {
			t.Errorf("Quote(%q) = %q, want %q", text, got, want)
		}
	}
}

func TestFileName(t *testing.T) {
	for name, want := range map[string]string{
		"../../.ssh/authorized_keys":      "7-authorized_keys",
		`C:\Users\x\NUL`:                  "7-NUL",
		"..":                              "7",
		"$(reboot) ñ\u202e.pdf":           "7-__reboot__ñ_.pdf",
		strings.Repeat("é", 120) + ".zip": "7-" + strings.Repeat("é", 50) + ".zip",
	} {
		if got := FileName("7", name); got != want {
			t.Errorf("FileName(%q) = %q, want %q", name, got, want)
		}
	}
}

func FuzzInert(f *testing.F) {
	f.Add("a\x1b[2J\n../b\xff\u2028\u2066")
	f.Add("\\xd6 \"\u009b\x7f\U000e0041\u202e")
	f.Fuzz(func(t *testing.T, text string) {
		acts := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }
		for line := range strings.Lines(Fold(Quote(text), 20)) {
			if !strings.HasPrefix(line, "  | ") || !utf8.ValidString(line) || strings.ContainsFunc(line[:len(line)-1], acts) {
				t.Errorf("line %q", line)
			}
		}
		if back, err := strconv.Unquote(`"` + strings.ReplaceAll(Name(text), `"`, `\"`) + `"`); back != text {
			t.Errorf("Name reads back as %q, %v", back, err)
		}
		var back string
		if line, err := JSON(text); err != nil || strings.ContainsFunc(line, acts) || json.Unmarshal([]byte(line), &back) != nil || utf8.ValidString(text) && back != text {
			t.Errorf("JSON %q, %v", line, err)
		}
		if name := FileName("7", text); !filepath.IsLocal(name) || strings.ContainsAny(name, `/\: `) || len(name) > 120 {
			t.Errorf("name %q", name)
		}
	})
}

func TestNoRowOfAQuoteLacksItsBar(t *testing.T) {
	const columns = 20
	for text, widest := range map[string]int{"Hello." + strings.Repeat(" ", 30) + "from 1111222233334444444444444444": 1, strings.Repeat("\u5831", 40): 2} {
		whole := ""
		for row := range strings.Lines(Fold(Quote(text), columns)) {
			rest, barred := strings.CutPrefix(strings.TrimSuffix(row, "\n"), bar)
			if whole += rest; !barred || len(bar)+widest*len([]rune(rest)) > columns {
				t.Errorf("a row is %q", row)
			}
		}
		if whole != text {
			t.Errorf("the rows hold %q", whole)
		}
	}
}
