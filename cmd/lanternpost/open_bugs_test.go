//go:build unix

package main

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

const openList = "bench/bugs/open.txt"

// openBugs returns the commands that show each.
func openBugs() map[string][]string {
	bugs := map[string][]string{}
	for line := range strings.Lines(string(testkit.Must(fs.ReadFile(repository, openList)))) {
		if bug, command, _ := strings.Cut(strings.TrimSpace(line), " "); bug != "" && bug[0] != '#' {
			bugs[bug] = append(bugs[bug], command)
		}
	}
	return bugs
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	pages, open := readTree(t, ".md"), openBugs()
	for bug := range open {
		if pages["journal/bugs/"+bug+".md"] == "" {
			t.Errorf("%s has %s, which has no file in the journal", openList, bug)
		}
	}
	listed := pages["README.md"]
	status := regexp.MustCompile(`(?m)^Status: (?:(open|partly fixed)|fixed|no promise)`)
	for name, text := range pages {
		bug, isBug := strings.CutPrefix(strings.TrimSuffix(name, ".md"), "journal/bugs/")
		if !isBug {
			continue
		}
		match, isListed, inList := status.FindStringSubmatch(text), strings.Contains(listed, "\n- ["+bug+"]("+name+"): "), open[bug] != nil
		if match == nil {
			t.Errorf("%s needs a status that starts with open, partly fixed, fixed or no promise", name)
		} else if isOpen := match[1] != ""; isListed != isOpen || inList != isOpen {
			t.Errorf("%s says %q, but it is among the known issues: %t, and in %s: %t", name, match[0], isListed, openList, inList)
		}
	}
}

func TestTheOpenBugsCommandsRunEveryExpectedFailure(t *testing.T) {
	type test struct{ folder, name string }
	isRun, declaration := map[test]bool{}, regexp.MustCompile(`\nfunc (Test\w+)\(`)
	for file, text := range readTree(t, ".go") {
		firstLine, _, _ := strings.Cut(text, "\n")
		for _, match := range declaration.FindAllStringSubmatch(text, -1) {
			isRun[test{path.Dir(file), match[1]}] = false
			if strings.HasPrefix(match[1], "TestKnownBug") != strings.Contains(firstLine, "knownbugs") {
				t.Errorf("%s in %s needs both the name and the build tag of a known bug, or neither", match[1], file)
			}
		}
	}
	goTest := regexp.MustCompile(`^go test (\S+) -run '?([^'/ ]+)`)
	for bug, commands := range openBugs() {
		for _, command := range commands {
			match := goTest.FindStringSubmatch(command)
			if match == nil {
				if _, err := fs.Stat(repository, command); err != nil {
					t.Errorf("%s has neither a test nor a script: %v", bug, err)
				}
				continue
			}
			for pattern := range strings.SplitSeq(match[2], "|") {
				selects, found := regexp.MustCompile(pattern), false
				for declared := range isRun {
					if declared.folder == path.Clean(match[1]) && selects.MatchString(declared.name) {
						isRun[declared], found = true, true
					}
				}
				if !found {
					t.Errorf("%s runs %s, which matches no test in %s", bug, pattern, match[1])
				}
			}
		}
	}
	for declared, run := range isRun {
		if !run && strings.HasPrefix(declared.name, "TestKnownBug") {
			t.Errorf("no line of %s runs %s", openList, declared.name)
		}
	}
}
