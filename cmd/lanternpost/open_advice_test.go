package main

import (
	"fmt"
	"strings"
	"testing"

	"lanternpost"
)

func TestThePageTellsABannedSourceNotToWait(t *testing.T) {
	words := givenBy(nil).explain(fmt.Errorf("%w: %w", lanternpost.ErrRefused, lanternpost.ErrBanned))
	if !strings.Contains(words, "waiting will not help") {
		t.Errorf("it says %q", words)
	}
}
