package message

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

// Each connection pauses for long enough to be blamed, and is moving again by the time that its successor is ready.
func TestASlowDownloadThatMovesAgainKeepsItsChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastWelcomed atomic.Int64
		inbox := &twoProcesses{dialTime: 20 * time.Second, afterWelcome: func(circuit int, conn net.Conn) {
			if lastWelcomed.Store(int64(circuit)); circuit == 1 { // the stream's own
				return
			}
			for i, part := range inParts(1, ChunkSize) {
				if time.Sleep(5 * time.Second); i == 1 { // 16 kbit/s
					time.Sleep(shortPatience + watchPeriod)
				}
				if lastWelcomed.Load() != int64(circuit) {
					return
				}
				_, _ = conn.Write(part)
			}
		}}
		inbox.hung.Store(true) // a pong would wait behind the chunk
		stream, to := inbox.open(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "file")))
		defer to.Close()
		timeToSave(t, stream)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		err := stream.Download(ctx, File{Reply: Position{Number: 1}, Size: 80_000}, to, func(int64) { cancel() })
		lastWelcomed.Store(0) // stops the last writer
		if testkit.Must(to.Stat()).Size() == 0 {
			t.Errorf("nothing is written after %d dials and %d blames: %v", inbox.dials.Load(), inbox.blames.Load(), err)
		}
	})
}

func TestOnlyTheLeastPaceCallsOffABlamedRace(t *testing.T) {
	start := time.Unix(1, 0)
	for received, kept := range map[int64]bool{1: false, 2*leastProgress - 1: false, 2 * leastProgress: true} {
		m := monitor{racing: true, blamed: true, stall: stall{since: start}}
		seen := sight{debt: debt{fetching: true}, welcomed: true, now: start.Add(2 * longPatience), received: received}
		if (m.reprieve(seen) == clearTrouble) != kept {
			t.Errorf("after %d bytes, the circuit is kept: %t", received, !kept)
		}
	}
}

func TestATransfersHandshakeOnASlowLineIsNotRaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &twoProcesses{dialTime: time.Second}
		stream, to := inbox.open(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "file")))
		defer to.Close()
		greet := inbox.greet
		inbox.greet = func(circuit int, conn net.Conn) {
			if time.Sleep(pongPatience); circuit > 1 {
				time.Sleep(2 * watchPeriod)
			}
			greet(circuit, conn)
		}
		timeToSave(t, stream)
		ctx, cancel := context.WithTimeout(t.Context(), shortPatience)
		defer cancel()
		if _ = stream.Download(ctx, File{Reply: Position{Number: 1}, Size: 80_000}, to, nil); inbox.dials.Load() != 2 {
			t.Errorf("the stream and its download took %d dials", inbox.dials.Load())
		}
		_ = stream.Close()
		time.Sleep(shortPatience) // for any greeting that is under way
	})
}
