package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const (
	// longestPath is more than any system takes.
	longestPath = 4096
	// shortestMisspelt is the fewest letters at which a near miss is likelier a slip than another word.
	shortestMisspelt = 6
)

var (
	// pathStart matches /a, ./a, ../a, ~/a, ~user/a, C:\a, \\host, $HOME/a, %HOME%\a, file:/a and smb://a.
	pathStart = regexp.MustCompile(`(?i)^(\.{0,2}|~[\w.-]*|[a-z]:|\$\{?[a-z_]\w*\}?|%\w+%|(file|smb|cifs|afp|nfs|sftp|davs?):)[/\\]+[^\s/\\]`)
	// folderFirst matches a first word that goes on past a folder's name, unlike 24/7 or N/A.
	folderFirst = regexp.MustCompile(`^[^\s/\\]*(\pL[^\s/\\]|[^\s/\\]\pL)[^\s/\\]*[/\\]`)
	fraction    = regexp.MustCompile(`^[^/\\]*\d/\d+\s[^/\\]*$`)
	// extension needs a letter, so that a version or a price has none.
	extension = regexp.MustCompile(`(?i)[^\s.]\.(\d?[a-z][a-z\d]{0,6})$`)
	// fileKind is an extension that no word, abbreviation or common domain is taken for.
	fileKind = regexp.MustCompile(`(?i)\S\.(pdf|docx?|xlsx?|pptx?|od[tsp]|pages|numbers|epub|rtf|txt|csv|tsv|json|xml|html?|eml|msg|mbox|pst|log|sql|` +
		`jpe?g|png|gif|heic|tiff?|webp|mp[34]|m4a|wav|ogg|mov|mkv|avi|webm|zip|7z|rar|tar|t?gz|bz2|xz|zst|gpg|pgp|asc)$`)
	// onlineAddress matches a link or a mail address.
	onlineAddress = regexp.MustCompile(`(?i)[a-z]://|(^|\s)www\.|\S@[^\s/\\]+$`)
)

// checkNotPath refuses a message's text that was probably meant as a file. Sent, it would show the source's
// folders or login name, and the file would be missing. attached has the paths of the command's files.
func checkNotPath(text string, attached []string) error {
	const advice = ", so nothing was sent. Put --file before each file to attach. To send those very words, give them on standard input, with - as the text"
	if text == "-" {
		return nil
	} else if Exists(text) {
		return fmt.Errorf("%q names a file or folder here"+advice, text)
	}
	var names []string
	for line := range strings.Lines(text) {
		if name := strings.Trim(line, " \t\r\n\"'`“”„‘’«»"); name != "" { // as pasted, or read from a list
			names = append(names, name)
		}
	}
	if names == nil {
		return nil
	} else if !slices.ContainsFunc(names, func(name string) bool { return len(name) > longestPath || !hasPathShape(name, attached) }) {
		return fmt.Errorf("%q looks like the path of a file, and there is none of that name"+advice, text)
	} else if len(names) > 1 || len(names[0]) > longestPath {
		return nil
	} else if near := nearMiss(names[0], attached); near != "" {
		return fmt.Errorf("%q looks like a slip for the file %q"+advice, text, near)
	}
	return nil
}

func hasPathShape(text string, attached []string) bool {
	separator := strings.IndexAny(text, `/\`)
	lastWord := text[strings.LastIndexAny(text, " \t")+1:]
	switch oneWord := !strings.ContainsAny(text, " \t"); {
	case pathStart.MatchString(text), separator > 0 && Exists(text[:separator]):
		return true
	case onlineAddress.MatchString(text):
		return false
	case folderFirst.MatchString(text) && (strings.ContainsAny(lastWord[len(lastWord)-1:], `/\`) || strings.ContainsAny(lastWord, `/\`) && extension.MatchString(text)):
		return true
	case oneWord && attached != nil: // which is where a second file without its --file lands
		return extension.MatchString(text) || folderFirst.MatchString(text)
	case oneWord:
		return fileKind.MatchString(text) || separator > 0 && extension.MatchString(text)
	}
	mentionsAttached := slices.ContainsFunc(attached, func(path string) bool { return strings.HasSuffix(text, " "+filepath.Base(path)) })
	return fileKind.MatchString(text) && (separator > 0 && !fraction.MatchString(text) || attached != nil && !mentionsAttached)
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
			} else if isSlipFor(text, name) || beginsAndEndsLike(text, name) || attached != nil && isSlipFor(text, strings.TrimSuffix(name, filepath.Ext(name))) {
				return name
			}
		}
	}
	return ""
}

// beginsAndEndsLike tells whether a text of several words has a file's first word and its extension.
func beginsAndEndsLike(text, name string) bool {
	first, _, several := strings.Cut(folded(text), " ")
	return several && fileKind.MatchString(text) && strings.HasPrefix(folded(name), first+" ") && strings.EqualFold(filepath.Ext(text), filepath.Ext(name))
}

func folded(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// isSlipFor allows any letter case and form of accents, and one letter that is missing, extra, wrong or swapped with the next.
func isSlipFor(typed, name string) bool {
	a, b := []rune(folded(typed)), []rune(folded(name))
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
