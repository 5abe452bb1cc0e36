package main

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// The line behind the exit is slow, and a source sees its text move only as far as the exit's socket.
func TestATextThatMovesIntoASlowInboxIsNotGivenUp(t *testing.T) {
	t.Parallel()
	for _, transfer := range []time.Duration{12 * time.Second, time.Minute} {
		t.Run(transfer.String(), func(t *testing.T) {
			t.Parallel()
			sendToASlowInbox(t, transfer)
		})
	}
}

func sendToASlowInbox(t *testing.T, transfer time.Duration) {
	const pieces = 100
	network := lanterntest.New(t)
	p := newTips(t, network)
	key, behind, _ := strings.Cut(network.InboxAddress, "@")
	slow := testkit.Serve(t, func(exit *net.TCPConn) {
		conn, err := net.Dial("tcp", behind)
		if err != nil {
			return
		}
		defer conn.Close()
		go p.pass(exit, conn)
		for ; err == nil; time.Sleep(transfer / pieces) {
			_, err = io.CopyN(conn, exit, 4<<20/pieces)
		}
	})
	command := p.command("send", "--to", key+"@"+slow, "--timeout", "8s")
	command.Stdin = strings.NewReader(strings.Repeat("0123456789abcde\n", 1<<18))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
