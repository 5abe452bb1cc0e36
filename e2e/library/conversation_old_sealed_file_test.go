package library_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// repostASavedFile has a restore take a sealed file that the source has saved, and its reporter post it again.
func repostASavedFile(t *testing.T, byVersion5 bool) *answered {
	a := answer(newSealedPost(t))
	post := func() {
		testkit.Must(0, a.threadOf(bob).ReplyFile(testkit.Context(t), "key", "form", strings.NewReader("fill in")))
	}
	restore := a.snapshot()
	post()
	if a.expectNew("1 form"); byVersion5 {
		opened := regexp.MustCompile(`\[sealing\.opened\][^[]*`)
		testkit.Must(0, os.WriteFile(a.cfg.Path, opened.ReplaceAll(testkit.Must(os.ReadFile(a.cfg.Path)), nil), 0o600))
	}
	restore()
	post()
	return a
}

func TestALossWarnsOfRepeatsOnlyIfASealedFileWouldNotBeRecognised(t *testing.T) {
	t.Parallel()
	for _, byVersion5 := range []bool{false, true} {
		a, warned := repostASavedFile(t, byVersion5), !byVersion5
		a.cfg.OnLoss = func(loss *lanternpost.Loss) error { warned = loss.RepliesMayRepeat; return nil }
		testkit.Must(0, a.open().Receive(testkit.Context(t), lanternpost.ReceiveOptions{}, func(lanternpost.Received) error { return nil }))
		if warned != byVersion5 {
			t.Errorf("saved by version 5: %t, but warned: %t", byVersion5, warned)
		}
	}
}
