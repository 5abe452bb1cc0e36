package lanternpost

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/udp"
)

type countingSocket struct {
	udp.Socket
	writes int
}

func (s *countingSocket) Write([]udp.Datagram) { s.writes++ }

// A line that stops asking is one whose program is suspended.
func TestNothingLeavesOnAPermitThatIsOlderThanTheWaitOfADrop(t *testing.T) {
	for phase := time.Duration(0); phase < conversation.RecallTime; phase += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var refusal error
			socket, sender, asked := new(countingSocket), new(line), 0
			gate := &permitGate{Socket: socket, permits: map[*line]*gatedPermit{}}
			recalled := make(chan struct{})
			ask := gate.guard(sender, func() (message.Address, error) { asked++; return message.Address{}, refusal }, func() { <-recalled })
			leaves := func() bool {
				before := socket.writes
				gate.Write(nil)
				return socket.writes > before
			}
			for range 5 {
				time.Sleep(time.Second)
				if _, _ = ask(); !leaves() {
					t.Fatal("a permitted letter is held up")
				}
			}
			if asked != 5 {
				t.Errorf("the permit was asked %d times in five seconds", asked)
			}
			refusal = conversation.ErrFormerKey
			time.Sleep(phase)
			leaves()
			if time.Sleep(conversation.RecallTime - phase); leaves() {
				t.Errorf("after a write at %v, the letter leaves for the dropped key", phase)
			}
			close(recalled)
			if synctest.Wait(); !leaves() {
				t.Error("the client's other letters wait for that call to end")
			}
		})
	}
}
