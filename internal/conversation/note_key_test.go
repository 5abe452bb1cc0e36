package conversation

import (
	"bytes"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

// Two notes under one key and nonce agree wherever their texts do.
func TestARepeatedSendSealsItsNoteUnderANewKey(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	var earlier []byte
	for run := range 3 {
		sending, _ := beginFiles(t, file, "minutes")
		if testkit.Must(0, sending.End()); sending.Repeats != (run > 0) {
			t.Fatalf("run %d is a repeat: %t", run, sending.Repeats)
		}
		note := testkit.Must(sending.note().Read())
		for at := range len(note) - 16 {
			if bytes.Contains(earlier, note[at:at+16]) {
				t.Fatalf("the note of run %d has the bytes of an earlier one at %d", run, at)
			}
		}
		earlier = append(earlier, note...)
		sending.Close()
	}
}
