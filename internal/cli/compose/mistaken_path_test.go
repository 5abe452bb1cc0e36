package compose

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAMistypedPathIsNoMessage(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Must(0, os.MkdirAll("home/login-name", 0o700))
	for _, name := range []string{"home/login-name/minutes.pdf", "home/login-name/budget.pdf", "Board notes.odt", "payroll", "Résumé été.docx"} {
		testkit.Must(0, os.WriteFile(name, nil, 0o600))
	}
	attached := []string{testkit.Must(filepath.Abs("home/login-name/minutes.pdf"))}
	for _, test := range []struct {
		alone, besideAFile bool // whether they are refused
		texts              []string
	}{
		{true, true, []string{
			"payroll", "home", "home/login-name/budgte.pdf", "home/login name/budget", "hmoe/login-name/budget.ods", "hmoe/my papers/the budget.pdf",
			"/home/login-name/budget", "./budget", "../budget", "~/budget", "~me/budget", `C:\Users\me\budget`, `\\server\share`, "$HOME/budget",
			`%USERPROFILE%\budget`, "file:///home/me/budget", "budgte.PDF", "*.pdf", "'/home/me/a b' ", "budget.pdf\r", "Borad notes.odt", "Payrol",
			"“budget.pdf”", "/home/me/a\r\n\r\n/home/me/b", "smb://nas/me/a", "Papers/My leak/notes.md", `Papers\leak\`, "Papers/leak/", "budget.numbers",
			"Board notes 2026.odt", "Board meeting.odt", "Re\u0301sume\u0301 e\u0301te\u0301.docx",
		}},
		{false, true, []string{"budget", "budgte", "budget.xyz", "hmoe/budget", "Last year's budget.pdf", "1/2 of it is in notes.txt"}},
		{false, false, []string{
			"-", "yes", "Thanks.", "minutes", "See minutes.pdf", "The budget", "24/7", "N/A", "1/2/2027", "v1.2", "Call me and/or write.", "/ is a slash",
			"https://example.org/report.pdf", "It is at www.example.org/report.pdf", "me@example.org", "/home/me/a\nis where it was",
		}},
	} {
		for _, text := range test.texts {
			alone, beside := checkNotPath(text, nil), checkNotPath(text, attached)
			if (alone != nil) != test.alone || (beside != nil) != test.besideAFile {
				t.Errorf("%q alone: %v; beside a file: %v", text, alone, beside)
			}
		}
	}
}
