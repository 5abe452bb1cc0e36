package message

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
)

// throughExit is a circuit whose exit is always another, or the network's only one.
type throughExit struct {
	net.Conn
	direct
	only bool
}

func (c throughExit) Exit() (keys.ID, bool) { return keys.Generate().ID(), c.only }

// lyingExits is a network whose exits deny an inbox for as long as lying is set.
type lyingExits struct {
	lie    error
	only   bool
	listed bool
	lying  atomic.Bool
}

func (n *lyingExits) open(t *testing.T) *Stream {
	identity := keys.Generate()
	server, _ := newServer(t, identity)
	route := Route{NoEarlyData: true, Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		if n.lying.Load() {
			return throughExit{Conn: failing{Conn: near, err: n.lie}, only: n.only}, nil
		}
		go (&script{answer: receipt}).serve(server, delay(far), 1)
		return throughExit{Conn: near, only: n.only}, nil
	}}
	if n.listed {
		public := testkit.Must(kem.GenerateKey()).PublicKey().Bytes()
		route.Listed = listing(parsePrekey(signPrekey(identity, time.Now().Add(time.Hour), public, Process{})))
	}
	stream := OpenAt(t.Context(), NewState(Address{identity.ID(), "inbox.test:1"}, time.Now()), route)
	t.Cleanup(func() {
		stream.Close()
		time.Sleep(time.Minute)
	})
	return stream
}

// outlast has a new stream send its first message once the exits have lied for five minutes.
func (n *lyingExits) outlast(t *testing.T) {
	n.lying.Store(true)
	stream := n.open(t)
	time.Sleep(5 * time.Minute)
	n.lying.Store(false)
	if _, err := stream.Send(t.Context(), nil); errors.Join(err, stream.Flush(t.Context())) != nil {
		t.Errorf("after %q from its exits, the stream has ended: %v", n.lie, err)
	}
}

func TestNoExitsEndANewStreamToAListedInbox(t *testing.T) {
	for _, lie := range []error{ErrWrongInbox, &reason.Error{Code: reason.NotAllowed}} {
		for _, only := range []bool{false, true} {
			synctest.Test(t, (&lyingExits{lie: lie, only: only, listed: true}).outlast)
		}
	}
}

func TestNoExitsEndTheTransferOfAStreamThatHasReachedItsInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &lyingExits{lie: ErrWrongInbox}
		stream := network.open(t)
		timeToSave(t, stream)
		network.lying.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		err := stream.Attach(ctx, Attachment{Content: bytes.NewReader([]byte("a")), Size: 1})
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrWrongInbox) {
			t.Errorf("the upload ended with: %v", err)
		}
	})
}
