//go:build knownbugs

package inbox

import (
	"fmt"
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugManyResentFilesHideALostOne(t *testing.T) {
	var resent string
	for i := range message.PrintsKept {
		resent += fmt.Sprint(" photo", i)
	}
	checkResentFiles(t, "draft"+resent, "minutes"+resent, false, message.LossError{EarlierFiles: true})
}

func TestKnownBugAnEditedFileHidesItsOwnLoss(t *testing.T) {
	checkResentFiles(t, "report#first", "report#edited", false, message.LossError{Files: 1})
}

func TestKnownBugResentFilesAreCalledLost(t *testing.T) {
	checkResentFiles(t, "draft photo", "photo draft", false, message.LossError{})
}
