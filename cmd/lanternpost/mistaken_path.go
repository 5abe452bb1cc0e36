package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	// longestPath is more than any system takes.
	longestPath = 4096
	// shortestMisspelt is the fewest letters at which a near miss is likelier a slip than another word.
	shortestMisspelt = 6
)

var (
	// pathStart matches /a, ./a, ../a, ~/a, ~user/a, C:\a, \\host, $HOME/a, %HOME%\a and file:/a.
	pathStart = regexp.MustCompile(`(?i)^(\.{0,2}|~[\w.-]*|[a-z]:|\$\{?[a-z_]\w*\}?|%\w+%|file:)[/\\]+[^\s/\\]`)
	// extension needs a letter, so that a version or a price has none.
	extension = regexp.MustCompile(`(?i)[^\s.]\.(\d?[a-z][a-z\d]{0,6})$`)
	// fileKind is an extension that no word, abbreviation or common domain is taken for.
	fileKind = regexp.MustCompile(`(?i)\S\.(pdf|docx?|xlsx?|pptx?|od[tsp]|rtf|txt|csv|tsv|json|xml|html?|eml|msg|mbox|pst|log|sql|` +
		`jpe?g|png|gif|heic|tiff?|webp|mp[34]|m4a|wav|ogg|mov|mkv|avi|webm|zip|7z|rar|tar|t?gz|bz2|xz|zst|gpg|pgp|asc)$`)
	// onlineAddress matches a link or a mail address.
	onlineAddress = regexp.MustCompile(`(?i)[a-z]://|(^|\s)www\.|\S@[^\s/\\]+$`)
)

// checkNotPath refuses a message's text that was probably meant as a file. Sent, it would show the source's
// folders or login name, and the file would be missing. attached has the paths of the command's files.
func checkNotPath(text string, attached []string) error {
	const advice = ", so nothing was sent. Put --file before each file to attach. To send those very words, give them on standard input"
	if text == "-" {
		return nil
	} else if exists(text) {
		return fmt.Errorf("%q names a file or folder here"+advice, text)
	}
	name := strings.Trim(text, " \t\r\n\"'") // as pasted, or read from a list
	if name == "" || len(name) > longestPath || strings.Contains(name, "\n") {
		return nil
	} else if hasPathShape(name, attached) {
		return fmt.Errorf("%q looks like the path of a file, and there is none of that name"+advice, text)
	} else if near := nearMiss(name, attached); near != "" {
		return fmt.Errorf("%q looks like a slip for the file %q"+advice, text, near)
	}
	return nil
}

func hasPathShape(text string, attached []string) bool {
	separator := strings.IndexAny(text, `/\`)
	switch oneWord := !strings.ContainsAny(text, " \t"); {
	case pathStart.MatchString(text), separator > 0 && exists(text[:separator]):
		return true
	case onlineAddress.MatchString(text):
		return false
	case oneWord && attached != nil: // which is where a second file without its --file lands
		return extension.MatchString(text) || separator > 0 && strings.ContainsFunc(text, func(r rune) bool { return r > '9' })
	case oneWord:
		return fileKind.MatchString(text) || separator > 0 && extension.MatchString(text)
	}
	mentionsAttached := slices.ContainsFunc(attached, func(path string) bool { return strings.HasSuffix(text, " "+filepath.Base(path)) })
	return fileKind.MatchString(text) && (separator > 0 || attached != nil && !mentionsAttached)
}

// nearMiss returns a file that is here or beside an attached one, and whose name text has but for one slip.
// Beside attached files the extension may be missing too, since some systems hide it.
func nearMiss(text string, attached []string) string {
	folders := []string{"."}
	for _, path := range attached {
		folders = append(folders, filepath.Dir(path))
	}
	slices.Sort(folders)
	for _, folder := range slices.Compact(folders) {
		entries, _ := os.ReadDir(folder) // what cannot be listed was hardly meant
		for _, entry := range entries {
			name := entry.Name()
			if entry.IsDir() || slices.ContainsFunc(attached, func(path string) bool { return filepath.Base(path) == name }) {
				continue // a text may well be the title of its file
			} else if isSlipFor(text, name) || attached != nil && isSlipFor(text, strings.TrimSuffix(name, filepath.Ext(name))) {
				return name
			}
		}
	}
	return ""
}

// isSlipFor allows any letter case, and one letter that is missing, extra, wrong or swapped with the next.
func isSlipFor(typed, name string) bool {
	a, b := []rune(strings.ToLower(typed)), []rune(strings.ToLower(name))
	if len(b) < shortestMisspelt {
		return false
	}
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && slices.Equal(b, []rune{a[1], a[0]})
}
