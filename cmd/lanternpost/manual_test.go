//go:build unix

package main

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var (
	repository = os.DirFS("../..")

	fencedCode = regexp.MustCompile("(?s)```.*?```")
	inlineCode = regexp.MustCompile("`[^`\n]+`")
)

// readTree returns the text of every file with one of the extensions, by its path.
func readTree(t *testing.T, extensions ...string) map[string]string {
	t.Helper()
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case !entry.IsDir() && slices.Contains(extensions, path.Ext(name)):
			text, err := fs.ReadFile(repository, name)
			texts[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return texts
}

// manualPages returns the pages that describe the present program.
func manualPages(t *testing.T) map[string]string {
	t.Helper()
	pages := map[string]string{}
	for name, text := range readTree(t, ".md") {
		if name == "README.md" || path.Dir(name) == "docs" {
			pages[name] = text
		}
	}
	return pages
}

// anchorsOf returns the names by which links reach a page's headings.
func anchorsOf(page string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(fencedCode.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksLeadToFilesAndHeadings(t *testing.T) {
	pages := readTree(t, ".md")
	link := regexp.MustCompile(`\]\(([^):\s]+)\)`)
	for name, text := range pages {
		if name == "packaging/archive-readme.md" {
			continue // its links count from a release archive
		}
		prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(text, ""), "")
		for _, match := range link.FindAllStringSubmatch(prose, -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, target)
			} else if anchor != "" && !slices.Contains(anchorsOf(pages[target]), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", name, anchor, target)
			}
		}
	}
}

// A page is named from the root or from the file's folder. A heading is named as an anchor, or in quotes before "in PAGE" or after "PAGE says under".
func TestSourceFilesNamePagesAndHeadingsThatExist(t *testing.T) {
	pages := readTree(t, ".md")
	mention := regexp.MustCompile(`(?:"([A-Z][^"\n]*)" in )?((?:\bdocs/[a-z-]+|(?:[\w.-]+/)*\b[A-Z]{3,})\.md)(?:#([\w-]+)| says under "([^"\n]+)")?`)
	for name, text := range readTree(t, ".go", ".sh", ".toml", ".txt", ".js", ".html", ".service", ".yml") {
		for _, match := range mention.FindAllStringSubmatch(strings.ReplaceAll(text, `\"`, `"`), -1) {
			page, heading := cmp.Or(pages[path.Join(path.Dir(name), match[2])], pages[match[2]]), match[1]+match[3]+match[4]
			if page == "" && (!strings.HasPrefix(name, "packaging/") || strings.HasPrefix(match[2], "docs/")) { // those scripts name the archive's pages too
				t.Errorf("%s names %s, which does not exist", name, match[2])
			} else if heading != "" && !slices.Contains(anchorsOf(page), anchorsOf("# " + heading)[0]) {
				t.Errorf("%s names %q, which is no heading of %s", name, heading, match[2])
			}
		}
	}
}

func TestThePromisesNameTestsThatExist(t *testing.T) {
	declared := map[string]bool{}
	declaration := regexp.MustCompile(`\nfunc ((?:Test|Fuzz)\w+)\(`)
	for _, text := range readTree(t, ".go") {
		for _, match := range declaration.FindAllStringSubmatch(text, -1) {
			declared[match[1]] = true
		}
	}
	named := regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w+`).FindAllString(manualPages(t)["docs/promises.md"], -1)
	if len(named) == 0 {
		t.Fatal("docs/promises.md names no test")
	}
	for _, name := range named {
		if !declared[name] {
			t.Errorf("docs/promises.md names %s, which does not exist", name)
		}
	}
}

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	grammar := everyRole().Parser()
	// A command line starts with the program's name. In a sentence, one with a flag may leave that out.
	commandLine := regexp.MustCompile("(?m)(?:^|[ (`])lanternpost ([a-z][^`#)\n]*)|`((?:send|replies|lock|forget|inbox|relay|authority|testnet|sim) [^`\n]*--[^`\n]*)`")
	// The name is also a system user's, a flag's value, and the start of signatures' contexts.
	otherUse := regexp.MustCompile("useradd .*|-u lanternpost|--program lanternpost|`lanternpost [a-z ]+ [0-9]`")
	checked := 0
	for name, text := range manualPages(t) {
		text = otherUse.ReplaceAllString(strings.ReplaceAll(text, "\\\n", ""), "")
		for _, match := range commandLine.FindAllStringSubmatch(text, -1) {
			checked++
			if word := unknownWord(grammar.Model.Node, strings.Fields(match[1]+match[2])); word != "" {
				t.Errorf("%s: the program does not know %q in %s", name, word, match[0])
			}
		}
	}
	if checked == 0 {
		t.Error("the manual has no command")
	}
}

// unknownWord returns the first subcommand or long flag that a command does not have, or "".
func unknownWord(command *kong.Node, words []string) string {
	lowerCase := regexp.MustCompile(`^[a-z-]+$`)
	for i := 0; i < len(words); i++ {
		word := strings.Trim(words[i], "[]…;")
		if name, isFlag := strings.CutPrefix(word, "--"); isFlag {
			flags := slices.Concat(command.AllFlags(false)...)
			if command.DefaultCmd != nil {
				flags = append(flags, command.DefaultCmd.Flags...)
			}
			at := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == name })
			if at < 0 {
				return word
			} else if !flags[at].IsBool() {
				i++
			}
		} else if len(command.Children) > 0 && lowerCase.MatchString(word) {
			at := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word })
			if at < 0 {
				return word
			}
			command = command.Children[at]
		}
	}
	return ""
}
