package message

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testKeepAlive = 45 * time.Second

func (s *script) counts() (dials, pings int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.dialed), s.pings
}

func connected(stream *Stream) bool {
	status, _ := stream.Status()
	return status.Connected
}

func TestAnIdleStreamCostsOnePingForEachKeepAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, keepAlive: testKeepAlive}
		stream := inbox.open(t)
		time.Sleep(time.Hour)
		most := int(time.Hour / (testKeepAlive - testKeepAlive/jitterPart))
		if dials, pings := inbox.counts(); dials != 1 || pings < int(time.Hour/(testKeepAlive+roundTrip))-1 || pings > most {
			t.Errorf("an idle hour took %d dials and %d pings", dials, pings)
		}
		_, before := inbox.counts()
		for range 12 {
			timeToSave(t, stream)
			time.Sleep(testKeepAlive / 2)
		}
		if _, pings := inbox.counts(); pings > before+1 {
			t.Errorf("a stream in use sent %d pings", pings-before)
		}
	})
}

func TestAHungInboxIsNoticedWithinTheKeepAliveAndFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, keepAlive: testKeepAlive}
		stream := inbox.open(t)
		timeToSave(t, stream)
		inbox.hung.Store(true)
		if time.Sleep(testKeepAlive + 5*time.Second); connected(stream) {
			t.Error("the stream claims to be connected")
		}
		time.Sleep(longPatience)
		if dials, _ := inbox.counts(); dials < 2 {
			t.Error("the stream has not looked for another connection")
		}
	})
}

func TestASleepingStreamSendsNothingUntilItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, keepAlive: testKeepAlive, sleep: new(Sleep)}
		stream := inbox.open(t)
		unsaved := send(t, stream)
		inbox.sleep.Set(true)
		if err := unsaved.Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
		rest := func(wantDials int) {
			t.Helper()
			time.Sleep(time.Hour)
			status, _ := stream.Status()
			if dials, pings := inbox.counts(); dials != wantDials || pings != 0 || !status.Asleep {
				t.Fatalf("%d dials and %d pings, with the status %+v", dials, pings, status)
			}
		}
		rest(1)
		if took := timeToSave(t, stream); took != 2*roundTrip {
			t.Errorf("a message from a sleeping stream took %v", took)
		}
		rest(2)
		inbox.sleep.Set(false)
		if connected(stream) {
			t.Error("the stream claims a connection that it gave up")
		}
		if time.Sleep(3 * roundTrip); !connected(stream) {
			t.Error("the stream did not come back")
		}
	})
}

func reply(number uint64) Frame {
	return Frame{Kind: KindReply, Fields: Position{Number: number}, Payload: []byte("reply")}
}

// A download's chunks are such replies too.
func TestAPathThatDiesBetweenTwoAnnouncedRepliesIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, keepAlive: testKeepAlive}
		inbox.greet = func(circuit int, conn net.Conn) {
			_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{Replies: 2}, Payload: names}, reply(uint64(circuit)))
		}
		inbox.hung.Store(true)
		stream := inbox.open(t)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), longPatience+2*watchPeriod)
		defer cancel()
		for range 2 {
			if _, err := stream.Receive(ctx); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAStreamThatIsCutOffInAReplyComesBackAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idle = time.Minute
		inbox := &script{answer: receipt, onCircuits: true}
		inbox.greet = func(circuit int, conn net.Conn) {
			_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names})
			if circuit > 1 {
				_ = WriteFrames(conn, reply(1))
				return
			}
			time.Sleep(idle)
			start := reply(1)
			start.Follows = ChunkSize
			_ = WriteFrames(conn, start)
			time.Sleep(2 * roundTrip)
			_ = conn.SetReadDeadline(time.Now()) // so that the script hangs up
		}
		ctx, cancel := context.WithTimeout(t.Context(), idle+10*roundTrip)
		defer cancel()
		if _, err := inbox.open(t).Receive(ctx); err != nil {
			t.Fatal(err)
		}
	})
}

// onCircuit is a connection that a stream takes for a circuit's.
type onCircuit struct {
	aging
	asks *atomic.Int32
}

func (c onCircuit) Ask() { c.asks.Add(1) }

func TestASlowInboxHasThePathTestedSoonAndSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{onCircuits: true, answer: func(circuit int, position Position) []Frame {
			time.Sleep(time.Duration(position.Number%2) * 2 * time.Second)
			return receipt(circuit, position)
		}}
		stream := inbox.open(t)
		time.Sleep(5 * time.Second)
		send(t, stream)
		if time.Sleep(1100 * time.Millisecond); inbox.asks.Load() != 1 {
			t.Errorf("a late receipt had the path tested %d times", inbox.asks.Load())
		}
		for began := time.Now(); time.Since(began) < time.Minute; {
			timeToSave(t, stream)
		}
		if inbox.asks.Load() > 3 {
			t.Errorf("a slow minute had it tested %d times", inbox.asks.Load())
		}
	})
}

func TestOnlyAnAwaitedReplyThatIsMissingHasThePathTested(t *testing.T) {
	for name, test := range map[string]struct {
		receives bool
		replies  uint64 // to so many of the first messages
		asks     int32
	}{
		"nobody waits":         {false, 0, 0},
		"no reply comes":       {true, 0, 1},
		"one reply is missing": {true, 2, 1},
		"every reply comes":    {true, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				inbox := &script{onCircuits: true, answer: func(circuit int, position Position) []Frame {
					if position.Number > test.replies {
						return receipt(circuit, position)
					}
					return append(receipt(circuit, position), reply(position.Number))
				}}
				stream := inbox.open(t)
				go func() {
					for waits := test.receives; waits; {
						_, err := stream.Receive(t.Context())
						waits = err == nil
					}
				}()
				time.Sleep(5 * time.Second)
				for range 3 {
					timeToSave(t, stream)
				}
				if time.Sleep(time.Minute); inbox.asks.Load() != test.asks {
					t.Errorf("the path was tested %d times", inbox.asks.Load())
				}
			})
		})
	}
}
