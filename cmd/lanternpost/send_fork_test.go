package main

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/testkit"
)

// A restore comes between a repeat's start and its connection, and another copy then fills the place at which the repeat sends.
func TestARepeatThatMeetsAForkHidesNoLoss(t *testing.T) {
	t.Parallel()
	n, address, restart := ownInbox(t)
	r := &restorable{tips: &tips{newsroom: n}, restart: restart}
	key, behind, _ := strings.Cut(address, "@")
	var passes atomic.Int64 // how many more connections the gate lets through
	const all = 1 << 30
	passes.Store(all)
	held := make(chan *net.TCPConn, 100)
	gate := testkit.Serve(t, func(exit *net.TCPConn) {
		if passes.Add(-1) < 0 {
			held <- exit
			_, _ = io.Copy(io.Discard, exit)
		} else if conn, err := net.Dial("tcp", behind); err == nil {
			go func() { defer exit.Close(); _, _ = io.Copy(exit, conn) }()
			defer conn.Close()
			_, _ = io.Copy(conn, exit)
		}
	})
	// heldAfter starts a command, and returns the first of its connections that the gate holds. The gate stays shut.
	heldAfter := func(connections int64, start func()) *net.TCPConn {
		passes.Store(connections)
		start()
		select {
		case exit := <-held:
			return exit
		case <-testkit.Context(t).Done():
			t.Fatal("the command did not connect")
			return nil
		}
	}
	fromCopy := func(text string) { // which goes round the gate
		r.run("Saved", "send", "--conversation", "copy.toml", "--to", address, "--moved", text)
	}

	r.run("Saved", "send", "--to", key+"@"+gate, "one")
	r.write("copy.toml", r.read("conversation.toml"))
	var kill func()
	heldAfter(0, func() { kill = r.start("send", "--key", "k", "stuck") })
	kill()
	fromCopy("two") // in the place of the stuck one
	r.backUp()
	passes.Store(all)
	r.run("Saved", "send", "three")

	var said bytes.Buffer
	repeat := r.command("send", "--key", "k", "stuck")
	repeat.Stdout, repeat.Stderr = &said, &said
	second := heldAfter(0, func() { r.check(repeat.Start()) })
	r.restore()
	fromCopy("another three")
	fromCopy("four")
	passes.Store(all)
	second.Close()
	if err := repeat.Wait(); err == nil || !regexp.MustCompile(`Warning.*message 3`).Match(said.Bytes()) {
		t.Errorf("the loss of message 3 was not told: %v: %s", err, &said)
	}
}
