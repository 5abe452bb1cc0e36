package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/circuittest"
)

func TestDialsWaitForOneAnotherAndOpenCircuitsDoNot(t *testing.T) {
	circuittest.Simulate(t, circuittest.Standard(20, 1), func(t *testing.T, n *circuittest.Network) {
		socket, _ := n.Socket(20)
		address, c := n.Host(func(c net.Conn) { _, _ = io.CopyN(c, c, 1) }), n.Client(socket)
		session := n.Session(c)
		open := testkit.Must(session.Dial(t.Context(), address))
		defer open.Abort()

		done := c.StandInLine()
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := session.Dial(impatient, address); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial behind another ended with %v", err)
		}
		testkit.Must(open.Write([]byte{1}))
		testkit.Must(io.ReadFull(open, make([]byte, 1)))

		time.AfterFunc(time.Second, done)
		for range 2 {
			testkit.Must(session.Dial(t.Context(), address)).Abort()
		}
	})
}
