package socks

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/tcp"
	"lanternpost/lanterntest"
)

// pausedContext has run out, and pauses whoever stops waiting for it.
type pausedContext struct {
	context.Context
	pause func()
}

func (pausedContext) Err() error    { return context.DeadlineExceeded }
func (pausedContext) Value(any) any { return nil } // which hides its parent from the package context

func (c pausedContext) AfterFunc(func()) func() bool {
	return func() bool { c.pause(); return true }
}

// The exit's answer comes between the dial's deadline and the abort.
func TestARequestThatHasArrivedIsNotRefusedAtTheDeadline(t *testing.T) {
	t.Parallel()
	arrived, answers := make(chan struct{}), make(chan []byte, 1)
	destination := testkit.Serve(t, func(conn *net.TCPConn) {
		_, _ = conn.Read(make([]byte, 10))
		close(arrived)
		_, _ = io.Copy(io.Discard, conn)
	})
	program := testkit.Serve(t, func(conn *net.TCPConn) {
		_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
		_, _ = conn.Write([]byte("pay"))
		answer := make([]byte, 10)
		n, _ := io.ReadFull(conn, answer)
		_ = conn.SetLinger(0)
		answers <- answer[:n]
	})
	local := testkit.Must(net.Dial("tcp", program)).(*net.TCPConn)
	circuit := testkit.Must(lanterntest.New(t).NewClient(t).DialEarly(testkit.Context(t), destination))
	connecting := pausedContext{t.Context(), func() {
		<-arrived
		_ = circuit.Established(testkit.Context(t))
	}}
	_ = splice(connecting, &programConn{Conn: tcp.Wrap(local)}, circuit)
	_ = local.Close()
	if answer := <-answers; len(answer) < 2 || replyCode(answer[1]) != succeeded {
		t.Errorf("the proxy answered %v", answer)
	}
}
