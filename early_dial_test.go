package lanternpost_test

import (
	"errors"
	"testing"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

func TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived(t *testing.T) {
	t.Parallel()
	var r radio
	c, ctx := newClient(t, r.attach), testkit.Context(t)
	dial := func(address, early string) *lanternpost.Conn {
		conn := testkit.Must(c.DialEarly(ctx, address))
		t.Cleanup(conn.Abort)
		_, _ = conn.Write([]byte(early)) // a failure shows again
		return conn
	}
	check := func(name string, err, kind error, may bool) {
		if !errors.Is(err, kind) || errors.Is(err, lanternpost.ErrMayHaveArrived) != may {
			t.Errorf("%s: %v", name, err)
		}
	}
	check("the exit has refused", dial(testkit.UnusedAddress(), "pay").Established(ctx), lanternpost.ErrUnreachable, false)

	address := testkit.Serve(t, testkit.Echo)
	r.noTCP.Store(true)
	r.noUDP.Store(true)
	written, empty := dial(address, "pay"), dial(address, "")
	check("no answer", written.Established(ctx), lanternpost.ErrPathLost, true)
	check("nothing was written", empty.Established(ctx), lanternpost.ErrPathLost, false)
	_, err := written.Read(make([]byte, 1))
	check("a read", err, lanternpost.ErrPathLost, true)
	_, err = written.Write([]byte("more"))
	check("a write", err, lanternpost.ErrPathLost, true)
}
