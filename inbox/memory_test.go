package inbox

import (
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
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

func (r *rig) sessionsThat(match func(*session) bool) (count int) {
	r.eachSession(func(s *session) bool {
		if match(s) {
			count++
		}
		return true
	})
	return count
}

// The halves alone are more than all the memory for transit.
func TestHalvesOfLargeMessagesHoldUpNothing(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	body := noise(MaxMessageSize)
	frame := encoded(messageFrame(body))
	var halves, done sync.WaitGroup
	halves.Add(12)
	for range 12 {
		done.Go(func() {
			conn := r.rawHello(r.newState())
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

// The pieces that these sources stall in are more than the memory for bulk. All of it
// comes back, as does their space in the store.
func TestStalledUploadsHoldUpNobody(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	var stalled []net.Conn
	for range 130 {
		conn := r.rawHello(r.newState())
		stalled = append(stalled, conn)
		must(conn.Write(append([]byte{byte(message.KindMessage), 0x40, 0, 0}, make([]byte, 2*message.ChunkSize)...)))
	}
	r.eventually("they have stalled", func() bool {
		return r.sessionsThat(func(s *session) bool { return len(s.spools) == 1 && !s.saving }) == 130
	})
	chat := r.source()
	check(r.send(chat, "chat"))
	must(r.Reply(r.ctx, chat.State().ID(), noise(100_000), ""))
	chat.Keep(must(chat.Receive(r.ctx)).Number)
	check(chat.Flush(r.ctx))

	check(r.send(chat, string(noise(2<<20))))
	for _, conn := range stalled {
		conn.Close()
	}
	check(chat.Close())
	r.wantMemoryBack()
	r.eventually("the sessions end", func() bool { return r.seats.taken() == 0 })
	check(r.DeleteStream(r.ctx, chat.State().ID()))
	r.wantEmpty()
}

// pipes is a listener whose connections have no buffers, so a write lasts until it is read.
type pipes chan net.Conn

func (pipes) Addr() net.Addr { return nil }
func (pipes) Close() error   { return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// What these sources do not read is more than the memory for replies.
func TestSourcesThatDoNotReadHoldUpNobodysReplies(t *testing.T) {
	for name, size := range map[string]int{"small": smallFrame, "large": 2 * message.ChunkSize} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
			listener := make(pipes)
			defer close(listener)
			go func() { _ = r.Serve(listener) }()
			source := r.source()
			check(r.send(source, "hello"))
			check(source.Close())
			for range 16 {
				must(r.Reply(r.ctx, source.State().ID(), noise(size), ""))
			}
			// Together they hold more than the pool that they read with.
			each := min(fewestReplies*size, message.ChunkSize)
			count := max(100, int(must(r.config.complete()).budget().transit/8)/each+10)
			for range count {
				near, far := net.Pipe()
				defer near.Close()
				listener <- far
				deaf := must(encryption.Handshake(r.ctx, near, r.identity.ID()))
				check(message.WriteFrames(deaf, source.State().HelloFrame(deaf)))
				must(deaf.Read(make([]byte, 1))) // the welcome
			}
			r.eventually("they have stalled", func() bool {
				return r.sessionsThat(func(s *session) bool { return s.out.running && s.out.sentBytes >= uint64(each) }) == count
			})
			must(r.resume(source.State()).Receive(r.ctx))
		})
	}
}
