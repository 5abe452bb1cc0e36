package library_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAnInterruptedFlushSendsNoSavedTextAgain(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	testkit.Must(p.open().Queue(letter("", "tip", "file")))
	p.crashAtReceipt()
	var receipts []uint64
	p.cfg.OnSaved = func(saved lanternpost.Saved) error { receipts = append(receipts, saved.Message); return nil }
	talk := p.open()
	p.flushAndExpect(talk, "tip file")
	queue(talk, "next")
	if p.flushAndExpect(talk, "tip file next"); fmt.Sprint(receipts) != "[1 0 2]" {
		t.Errorf("the receipts are %v, and each repeat takes a place", receipts)
	}
}

func TestARestoreTakesATextWhoseReceiptIsStored(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	restore := p.restorer()
	testkit.Must(p.open().Queue(letter("", "tip", "file")))
	p.crashAtReceipt()
	restore()
	p.flushAndExpect(p.open(), "tip file")
}

func TestACallEndsWithItsContextOrCloseBesideASuspendedProgram(t *testing.T) {
	t.Parallel()
	for _, c := range []string{"update context", "update Close", "progress context", "progress Close"} {
		t.Run(c, func(t *testing.T) {
			t.Parallel()
			p, want := newPost(t), lanternpost.ErrStreamClosed
			job, way, _ := strings.Cut(c, " ")
			talk := p.open()
			testkit.Must(0, p.sendFor(talk, "", "first"))
			defer testkit.Must(config.Lock(t.Context(), p.cfg.Path, job))()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			ended := make(chan error)
			go func() { ended <- talk.Send(ctx, letter("", "second"), nil) }()
			testkit.Eventually(t, "it has its receipt to store", func() bool { return len(p.names()) == 2 })
			time.Sleep(time.Second) // for the receipt's way back
			if way == "Close" {
				testkit.Must(0, talk.Close())
			} else {
				want = context.Canceled
				cancel()
			}
			select {
			case err := <-ended:
				if !errors.Is(err, want) {
					t.Errorf("it gave %v", err)
				}
			case <-time.After(25 * time.Second): // after 30, it would go ahead without its turn
				t.Error("it has not ended")
			}
		})
	}
}

func TestASendFetchesNoReplyThatWaits(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	testkit.Must(0, p.sendFor(p.open(), "", "first"))
	testkit.Must(p.Reply(ctx, p.id(), make([]byte, lanternpost.MaxMessageSize), ""))
	listener := &countingListener{Listener: testkit.Must(net.Listen("tcp", testkit.ServerAddress()))}
	testkit.StartServing(listener, p.Serve)
	p.cfg.Inbox, p.cfg.Moved = p.Key()+"@"+listener.Addr().String(), true
	if testkit.Must(0, p.open().Send(ctx, p.onDisk("second", 1), nil)); listener.written.Load() > message.ChunkSize {
		t.Errorf("the inbox has sent %d bytes", listener.written.Load())
	}
}

type countingListener struct {
	net.Listener
	written atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countedWrites{conn, &l.written}, err
}

type countedWrites struct {
	net.Conn
	written *atomic.Int64
}

func (c countedWrites) Write(p []byte) (int, error) {
	c.written.Add(int64(len(p)))
	return c.Conn.Write(p)
}
