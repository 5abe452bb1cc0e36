package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost"
	"lanternpost/internal/cli/sourcecmd"
)

// holdupAfter is how long the manual says that a command gets no further before it says so.
const holdupAfter = 3 * time.Second

// transcript takes a command's output. A busy machine can truly hold a command up, so it judges each line about a holdup by
// the time that has passed. A line that is read late only seems more due, so no machine makes a sound command fail.
type transcript struct {
	began     time.Time
	all, kept []byte
	judged    int // how many bytes of all
	told      map[lanternpost.Awaited]int
	undue     []string
}

func newTranscript() *transcript {
	return &transcript{began: time.Now(), told: map[lanternpost.Awaited]int{}}
}

func (t *transcript) Write(piece []byte) (int, error) {
	t.all = append(t.all, piece...)
	for line := range bytes.Lines(t.all[t.judged : bytes.LastIndexByte(t.all, '\n')+1]) {
		if t.judged += len(line); !bytes.HasPrefix(line, []byte("Still waiting")) {
			t.kept = append(t.kept, line...)
		} else if !t.isDue(string(line)) {
			t.undue = append(t.undue, string(line))
		}
	}
	return len(piece), nil
}

func (t *transcript) isDue(line string) bool {
	for awaited, words := range sourcecmd.HoldupWords {
		due := time.Since(t.began) >= holdupAfter+time.Duration(t.told[awaited])*sourcecmd.RepeatHoldup
		if due && strings.HasPrefix(line, "Still waiting for "+words[0]) && strings.HasSuffix(line, ". "+words[1]+".\n") {
			t.told[awaited]++
			return true
		}
	}
	return false
}

func (t *transcript) withoutDueHoldups() string { return string(t.kept) + string(t.all[t.judged:]) }

func TestOnlyAHoldupThatIsDueIsExcused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdup = "Still waiting for room at the inbox. Keep waiting, or try again later.\n"
		output := newTranscript()
		fmt.Fprint(output, holdup)
		time.Sleep(holdupAfter)
		fmt.Fprint(output, holdup, holdup, "Still waiting for nothing.\n", "Saved")
		if len(output.undue) != 3 || output.withoutDueHoldups() != "Saved" {
			t.Errorf("it objects to %q, and keeps %q", output.undue, output.withoutDueHoldups())
		}
	})
}
