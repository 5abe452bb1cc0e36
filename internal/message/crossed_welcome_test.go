package message

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// An inbox welcomes a finished upload unasked whenever it checks its store, as after a restore.
func TestAWelcomeVouchesOnlyForTheFileThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := Position{Number: 1, Hash: Hash{1}}
		inbox := &script{greet: func(_ int, conn net.Conn) {
			go func() {
				for _, found := range []Position{{}, {}, other} {
					_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{File: 2, Kept: found.Number}, Payload: Additions{}.With(TagFile, Encode(nil, found))})
					time.Sleep(roundTrip)
				}
			}()
		}}
		upload := inbox.open(t)
		if _, err := upload.Welcome(t.Context()); err != nil {
			t.Fatal(err)
		}
		if welcome, err := upload.findBeside(t.Context(), other); err != nil || welcome.Kept != other.Number {
			t.Errorf("it took %+v for the answer: %v", welcome, err)
		}
	})
}
