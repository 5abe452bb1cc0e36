//go:build unix

package main

import (
	"path"
	"strings"
	"testing"
)

func TestTheJournalsIndexListsEveryDecision(t *testing.T) {
	const index = "journal/README.md"
	pages := readTree(t, ".md")
	if pages[index] == "" {
		t.Fatal("the journal has no index")
	}
	for name := range pages {
		folder, file := path.Split(name)
		if folder == "journal/" && name != index && !strings.Contains(pages[index], "]("+file+")") {
			t.Errorf("%s needs a line for %s, under its subject", index, file)
		}
	}
}
