package relay

import (
	"testing"
	"time"
)

func TestAPausedDownloadTakesAllThatItWasOfferedAtAFullExit(t *testing.T) {
	pauseDownload(t, 10*time.Second, func(b *socketBudget) { b.used = b.size }) // others have taken the budget, and all that can be lent
}
