package message

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// An idle stream whose inbox has restarted would otherwise stay away for up to a minute.
func TestKeepBringsAnIdleStreamBack(t *testing.T) {
	const idle = time.Minute
	for range 5 {
		synctest.Test(t, func(t *testing.T) {
			inbox := &script{onCircuits: true, greet: func(circuit int, conn net.Conn) {
				_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{Replies: 1}, Payload: names})
				if circuit == 1 {
					_ = WriteFrames(conn, reply(1))
					time.Sleep(idle)
					_ = conn.SetReadDeadline(time.Now())
				}
			}}
			stream := inbox.open(t)
			first, _ := stream.Receive(t.Context())
			time.Sleep(idle + time.Second)
			stream.Keep(first.Number)
			if time.Sleep(longestRideWait); !connected(stream) {
				t.Error("the inbox has not been told")
			}
		})
	}
}
