package engine

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestOnlyMembersTakeUpThePeerPort(t *testing.T) {
	address := testkit.ServerAddress()
	<-runAt(t, address).CaughtUp()
	dial := func() net.Conn {
		conn := testkit.Must(net.Dial("tcp", address))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// CometBFT speaks first, so a byte shows that a connection has reached it.
	reaches := func(as *keys.Identity, to keys.ID) bool {
		conn := dial()
		_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
		knock(conn, as, to)
		_, err := io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}
	if reaches(keys.Generate(), soleMember.ID()) || reaches(soleMember, keys.Generate().ID()) {
		t.Error("a stranger got through, or an answer that was meant for another gate")
	}
	for range maxStrangers + 50 {
		dial()
	}
	// On loopback it shares the strangers' address, so it must come after them.
	if !reaches(soleMember, soleMember.ID()) {
		t.Error("strangers that say nothing keep a member out")
	}
}
