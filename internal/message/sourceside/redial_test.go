package sourceside

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

// failing is a circuit on which every read and write fails.
type failing struct {
	net.Conn
	direct
	err    error
	blamed *int
}

func (f failing) Read([]byte) (int, error)  { return 0, f.err }
func (f failing) Write([]byte) (int, error) { return 0, f.err }
func (f failing) Failed()                   { *f.blamed++ }

func TestOnlyWhatARelayCouldCauseUnseenCountsAsAFailure(t *testing.T) {
	circuit := func(code reason.Code) error { return &reason.Error{Code: code} }
	for cause, want := range map[error]bool{
		circuit(reason.Reset): true, circuit(reason.ExitLost): true,
		encryption.ErrWrongInbox: true, errors.New("tls: bad record MAC"): true, io.EOF: true,
		circuit(reason.Unreachable): false, circuit(reason.NotAllowed): false,
		circuit(reason.Overloaded): false, circuit(reason.EntryLost): false, message.ErrBusy: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			blamed := 0
			stream := Open(t.Context(), NewState(message.Address{HostPort: "inbox.example:1"}, time.Now()), func(context.Context) (net.Conn, error) {
				conn, _ := net.Pipe()
				return failing{Conn: conn, err: cause, blamed: &blamed}, nil
			})
			time.Sleep(time.Minute)
			if _ = stream.Close(); blamed > 0 != want {
				t.Errorf("%v: %d failures were reported", cause, blamed)
			}
		})
	}
}
