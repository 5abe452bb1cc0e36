package lanternpost

import (
	"context"
	"encoding/hex"
	"net"
	"sync"
	"time"

	"lanternpost/internal/message"
)

// run carries a stream on from one state, through any number of circuits, until it is closed or the inbox refuses it.
// A Conversation and a Stream then start another.
type run struct {
	inner   *message.Stream
	client  *Client
	release func()
}

// startRun connects in the background. resumed says that an earlier run may have sent what this one is about to.
// startRun takes from own the fields that differ between runs.
func (c *Client) startRun(state message.State, own message.Route) (*run, error) {
	if err := message.CheckTLS(); err != nil {
		return nil, err
	}
	route := c.route(state)
	route.Resumed, route.Memory, route.Masthead = own.Resumed, own.Memory, own.Masthead
	route.KnownOnly, route.KeepsNothing, route.CountsOnly = own.KnownOnly, own.KeepsNothing, own.CountsOnly
	inner := message.OpenAt(context.Background(), state, route)
	release, err := c.adopt(inner)
	if err != nil {
		inner.Close()
		return nil, err
	}
	return &run{inner: inner, client: c, release: sync.OnceFunc(release)}, nil
}

func (c *Client) route(state message.State) message.Route {
	return c.withSecondExit(state.ID(), message.Route{
		Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
			defer c.core.health.errand()()
			moved := state
			moved.Inbox.HostPort = hostPort
			return c.streamDialer(moved)(ctx)
		},
		Listed: func(ctx context.Context) ([][]byte, time.Time, error) {
			defer c.core.health.errand()()
			if err := c.WaitDirectory(ctx); err != nil {
				return nil, time.Time{}, err
			}
			return c.core.tracker.Prekeys(), c.now(), nil
		},
		NoEarlyData: c.core.cfg.NoEarlyData,
		KeepAlive:   c.core.keepAlive,
		Sleep:       &c.core.health.streams,
	})
}

// Receive waits for the next reply.
func (r *run) Receive(ctx context.Context) (Reply, error) {
	reply, err := r.inner.Receive(ctx)
	public := Reply{place: reply.Number, Body: reply.Body, File: publicFile(reply.File), Withdrawn: reply.Withdrawn}
	if reply.Hash != (message.Hash{}) {
		public.ID = hex.EncodeToString(reply.Hash[:])
	}
	return public, err
}

// Flush waits for all receipts, and until the inbox has recorded which replies are kept.
func (r *run) Flush(ctx context.Context) error { return r.inner.Flush(ctx) }

// Close returns the outcome of the oldest message without a receipt.
func (r *run) Close() error {
	defer r.release()
	return r.inner.Close()
}
