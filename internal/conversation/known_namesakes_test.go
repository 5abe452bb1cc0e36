//go:build knownbugs

package conversation

import "testing"

func TestKnownBugSendRepeatsANamesakeOfVersion5(t *testing.T) {
	c, met := Conversation{State: newState()}, twins{}
	met.add("image.png", "one")
	before := c.digest("\x0d2 key") // version 5 counted the files of one name, whatever their content
	if c.fileLabel("key", "image.png", met.add("image.png", "another")).Tag != before {
		t.Error("the second image has another tag than before the upgrade, so its reporter takes a repeat for new")
	}
}
