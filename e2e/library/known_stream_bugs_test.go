//go:build knownbugs

package library_test

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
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

func TestKnownBugDownloadLeavesCopyUnchecked(t *testing.T) {
	stream, file := offer(t, testkit.Random(100))
	testkit.Must(0, stream.DownloadFile(testkit.Context(t), file, filepath.Join(t.TempDir(), "a.pdf"), nil))
	withdrawFirst(t, stream)
	file.ID = file.ID[:48] // without a digest, as a forwarded file is
	if stream.Download(testkit.Context(t), file, zerosToWriteTo(t, file.Size), nil) == nil {
		t.Error("zeros have passed for the file")
	}
}
