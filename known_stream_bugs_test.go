//go:build knownbugs

package lanternpost_test

import (
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

func TestKnownBugUploadFinishedWithoutItsState(t *testing.T) {
	d, backup := asked(t), t.TempDir()
	stored := d.stream.State()
	d.copyTo(backup)
	testkit.Must(0, d.stream.Attach(testkit.Context(t), lanternpost.Attachment{Name: "minutes", Content: strings.NewReader("x"), Size: 1}))
	if !d.noticesRestore(backup, stored) {
		t.Error("a saved file is gone untold")
	}
}
