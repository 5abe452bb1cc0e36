package inbox

import (
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"lanternpost/internal/message"
)

func has(pool *semaphore.Weighted, bytes int64) bool {
	if !pool.TryAcquire(bytes) {
		return false
	}
	pool.Release(bytes)
	return true
}

func (r *rig) wantMemoryBack() {
	eighth := must(r.config.complete()).budget().transit / 8
	r.eventually("all memory is back", func() bool {
		pools := r.transit
		return has(pools.chatIn, 2*eighth) && has(pools.bulkIn, 3*eighth) && has(pools.chatOut, eighth) && has(pools.bulkOut, 2*eighth)
	})
}

// The halves alone are more than all the memory for transit.
func TestHalvesOfLargeMessagesHoldUpNothing(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	body := noise(MaxMessageSize)
	frame := encoded(message.Frame{Kind: message.KindMessage, Payload: body})
	var halves, done sync.WaitGroup
	halves.Add(12)
	for range 12 {
		done.Go(func() {
			conn := r.rawHello(r.newState().Hello)
			defer conn.Close()
			must(conn.Write(frame[:len(frame)/2]))
			halves.Done()
			halves.Wait()
			must(conn.Write(frame[len(frame)/2:]))
			for kind := message.KindWelcome; kind != message.KindReceipt; {
				var err error
				if kind, _, err = message.ReadFrame(conn, func(int) error { return nil }); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	done.Wait()
	messages := r.all()
	if len(messages) != 12 || string(messages[11].Body) != string(body) {
		t.Fatalf("%d messages were saved", len(messages))
	}
	r.wantMemoryBack()
}

// Sources that stall inside large messages use up the bulk memory, not chat's, and
// all of it comes back, as does their space in the store.
func TestStalledUploadsLeaveRoomForChat(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	var stalled []net.Conn
	for range 130 {
		conn := r.rawHello(r.newState().Hello)
		stalled = append(stalled, conn)
		must(conn.Write(append([]byte{byte(message.KindMessage), 0x40, 0, 0}, make([]byte, message.ChunkSize+10)...)))
	}
	r.eventually("the bulk memory is taken", func() bool { return !has(r.transit.bulkIn, message.ChunkSize) })
	chat := r.source()
	check(r.send(chat, "chat"))
	must(r.Reply(r.ctx, chat.State().ID(), noise(100_000), ""))
	chat.Keep(must(chat.Receive(r.ctx)).Number)
	check(chat.Flush(r.ctx))

	delivery := must(chat.Send(r.ctx, noise(2<<20)))
	for _, conn := range stalled {
		conn.Close()
	}
	check(errors.Join(delivery.Wait(r.ctx), chat.Close()))
	r.wantMemoryBack()
	r.eventually("the sessions end", func() bool { return r.seats.taken() == 0 })
	check(r.DeleteStream(r.ctx, chat.State().ID(), Newest))
	r.wantEmpty()
}
