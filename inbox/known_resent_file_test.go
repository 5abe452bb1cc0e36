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
