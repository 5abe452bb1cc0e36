//go:build knownbugs

package main

import (
	"strings"
	"testing"
)

func TestKnownBugPromisesUntested(t *testing.T) {
	if untested := strings.Count(manualPages(t)["docs/promises.md"], "**untested**"); untested > 0 {
		t.Errorf("no test holds %d parts of the promises", untested)
	}
}
