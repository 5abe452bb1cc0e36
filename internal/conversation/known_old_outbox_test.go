//go:build knownbugs

package conversation

import "testing"

// Version 5 stored that a queued letter's file was saved, but not its number.
func TestKnownBugNeedlessWarningsOfAnOldOutboxFile(t *testing.T) {
	c := Conversation{sends: []record{{ID: "A", Letter: "A", Parts: []part{{Name: "file", ResumeKey: "key", Saved: true}}}}}
	if again := c.attribute(&Loss{GoneFiles: Gone{Runs: []Run{{1, 1}}}}).GoneFiles.ToSendAgain(); again != nil {
		t.Errorf("the source is asked for files %v, which its outbox sends again", again)
	}
}
