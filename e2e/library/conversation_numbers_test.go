package library_test

import (
	"testing"

	"lanternpost"
)

func TestNumbersGoOnInOrderIfARestoreTakesAReplyThatWasNotStored(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	restore := a.snapshot()
	a.postText("failed")
	a.stopAt(a.into, 1)
	a.stopAt(a.into, 1)
	restore()
	a.postText("other")
	a.postText("failed")
	a.expectNew("1 other", "2 failed")
}

func TestAFailedHandlerFreesNoNumberUnderWhichAnotherHasStoredTheReply(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	restore := a.snapshot()
	a.postText("stored")
	a.stopAt(lanternpost.ReceiveOptions{Commit: func() error { return errStopped }}, 0)
	a.stopAt(a.into, 1)
	restore()
	a.postText("other")
	a.expectNew("2 other")
}
