//go:build knownbugs

package library_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestKnownBugOpeningAFileDelaysAText(t *testing.T) {
	a := answer(newSealedPost(t))
	a.postPadded("video", 48<<20)
	ctx, posted := testkit.Context(t), make(chan time.Time, 1)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if files, _ := os.ReadDir(a.into.Into); len(files) > 1 { // the envelope, and what is opened of it
				a.postAsBob("meanwhile")
				posted <- time.Now()
				return
			}
		}
	}()
	err := a.open().Receive(ctx, a.into, func(r lanternpost.Received) error {
		if r.Path != "" {
			if wait := time.Since(<-posted); wait > 30*time.Millisecond {
				t.Errorf("a text has waited %v while a file was opened", wait)
			}
		}
		return errStopped
	})
	if !errors.Is(err, errStopped) {
		t.Log(err)
	}
}
