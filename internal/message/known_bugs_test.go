//go:build knownbugs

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

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugExitsEndANewStream(t *testing.T) {
	synctest.Test(t, (&lyingExits{lie: ErrWrongInbox}).outlast)
}

func TestKnownBugSilentMachineHoldsReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &twoProcesses{script: script{keepAlive: 30 * time.Second}}
		stream := inbox.open(t)
		timeToSave(t, stream)
		inbox.silentUpTo.Store(1)
		go func() { _, _ = stream.Receive(t.Context()) }()
		if time.Sleep(6 * time.Second); inbox.dials.Load() == 1 {
			t.Error("a source that awaits a reply is still with the silent process")
		}
	})
}

// Each connection pauses for long enough to be blamed, and is moving again by the time that its successor is ready.
func TestKnownBugSlowDownloadRepeatsAChunk(t *testing.T) {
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
