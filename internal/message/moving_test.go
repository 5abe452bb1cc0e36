package message

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/reason"
)

// The inbox is busy as it names its new address, and then nothing answers for a while.
func TestARefusalThatNamesANewAddressEndsNoNewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt}
		inbox.greet = func(circuit int, conn net.Conn) {
			frame := Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names}
			if circuit == 1 {
				frame = Frame{Kind: KindRefusal, Fields: Refusal{Code: ErrBusy}, Payload: Additions(nil).With(TagMoveTo, []byte("new.test:2"))}
			}
			_ = WriteFrames(conn, frame)
		}
		inbox.refuse = func(circuit int) error {
			if circuit > 1 && circuit <= 1+2*wrongKeyTries {
				return &reason.Error{Code: reason.NotAllowed}
			}
			return nil
		}
		stream := inbox.open(t)
		if err := stream.AwaitMove(t.Context(), stream.State()); err != nil {
			t.Fatal(err)
		} else if state := stream.State(); state.Inbox.HostPort != "new.test:2" || state.Former != "inbox.test:1" {
			t.Errorf("the source knows %s and %q", state.Inbox.HostPort, state.Former)
		}
		time.Sleep(time.Minute)
		if _, err := stream.Welcome(t.Context()); err != nil {
			t.Errorf("the stream has ended: %v", err)
		}
	})
}
