package inbox

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// lines is a listener in memory.
type lines struct {
	net.Listener
	conns chan net.Conn
	ctx   context.Context
	stop  context.CancelFunc
}

func (l lines) Close() error {
	l.stop()
	return nil
}

func (l lines) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// line returns a connection that carries a kilobyte each way in every interval.
func (l lines) line(interval time.Duration) net.Conn {
	source, near := net.Pipe()
	far, inbox := net.Pipe()
	carry := func(to, from net.Conn) {
		defer to.Close()
		for cell := make([]byte, 1000); ; {
			n, err := from.Read(cell)
			if time.Sleep(interval * time.Duration(n) / 1000); err == nil {
				_, err = to.Write(cell[:n])
			}
			if err != nil {
				return
			}
		}
	}
	go carry(far, near)
	go carry(near, far)
	l.conns <- inbox
	return source
}

// onFakeTime runs a test on an inbox whose minutes take no time.
func onFakeTime(t *testing.T, c Config, test func(*rig, lines)) {
	onFakeTimeWith(t, vfs.NewMem(), c, test)
}

func onFakeTimeWith(t *testing.T, disk vfs.FS, c Config, test func(*rig, lines)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		c.Dir = "."
		r, began := &rig{t: t, ctx: ctx, identity: keys.FromSeed([32]byte{1})}, time.Now()
		clocks := store.Clocks{Now: time.Now, Uptime: func() time.Duration { return time.Since(began) }}
		r.Inbox = must(start(ctx, must(c.complete()), r.identity, engine{dbs: []kv.DB{must(onDisk(disk)())}}, clocks))
		listener := lines{conns: make(chan net.Conn)}
		listener.ctx, listener.stop = context.WithCancel(ctx)
		go func() { _ = r.Serve(listener) }()
		defer time.Sleep(time.Hour) // for the lines to drain
		defer r.Close()
		test(r, listener)
	})
}

// greet speaks for a source by hand, so that none of a source's own timers plays a part.
func (r *rig) greet(raw net.Conn, state message.State) net.Conn {
	conn := must(message.Handshake(r.ctx, raw, r.identity.ID()))
	check(message.WriteFrames(conn, state.HelloFrame(conn)))
	check(awaitFrame(conn, message.KindWelcome))
	return conn
}

func awaitFrame(conn net.Conn, want message.Kind) error {
	for {
		kind, body, err := message.ReadFrame(conn, anyFrame)
		if err != nil || kind == want {
			return err
		} else if kind == message.KindRefusal {
			return message.Code(body[0])
		}
	}
}

// sendAndAwaitReceipt reads as it writes, as every source does. These lines hold nothing, and the inbox reports on a slow message.
func sendAndAwaitReceipt(conn net.Conn, body []byte) error {
	written := make(chan error, 1)
	go func() { written <- message.WriteFrames(conn, messageFrame(body)) }()
	if err := awaitFrame(conn, message.KindReceipt); err != nil {
		return err
	}
	return <-written
}

func TestALargeMessageAndALargeReplyCrossASlowLine(t *testing.T) {
	t.Parallel()
	onFakeTime(t, Config{}, func(r *rig, l lines) {
		state, body := r.newState(), noise(150_000)
		conn := r.greet(l.line(8*time.Second), state)
		defer conn.Close()
		if err := sendAndAwaitReceipt(conn, body); err != nil {
			r.t.Fatal("the message: ", err)
		}
		must(r.Reply(r.ctx, state.ID(), body, ""))
		r.expect(conn, message.KindMark)
		if _, got, err := message.ReadFrame(conn, anyFrame); !bytes.HasSuffix(got, body) {
			r.t.Fatal("the reply: ", err)
		}
	})
}

func TestASlowUploadKeepsItsSeatAndItsRoom(t *testing.T) {
	t.Parallel()
	onFakeTime(t, Config{Connections: 2, Quota: 100_000}, func(r *rig, l lines) {
		state := r.newState()
		state.Attachment = message.AttachmentID{1}
		conn := r.greet(l.line(4*time.Second), state)
		defer conn.Close()
		header := message.Encode(nil, int64(message.ChunkSize))
		check(sendAndAwaitReceipt(conn, header))
		saved := make(chan error, 1)
		go func() {
			saved <- sendAndAwaitReceipt(conn, noise(message.ChunkSize))
		}()
		rival := store.Batch{Stream: state.ID(), Attachment: message.AttachmentID{2}, Messages: []store.Incoming{{Position: message.Position{Number: 1}, Body: header}}}
		for range 2 {
			time.Sleep(100 * time.Second)
			l.line(0).Close()
			if refusal := must(r.store.Append(r.ctx, rival)).Refusal; refusal != message.ErrBusy {
				r.t.Errorf("a second upload got %v", refusal)
			}
		}
		if err := <-saved; err != nil || len(r.all()) != 1 {
			r.t.Errorf("the upload gave %v", err)
		}
	})
}

func TestAFrameThatStandsStillEndsItsConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		conn := &patientConn{Conn: near, beforeRead: func() {}, onRead: func(int) {}}
		conn.expectWithin(stallTimeout)
		for _, move := range []func([]byte) (int, error){conn.Read, conn.Write} {
			began := time.Now()
			if _, err := move(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != stallTimeout {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		}
	})
}
