package replay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/lab/memnet"
	"lanternpost/lab/scenario"
)

// A message stream hides a broken circuit, so plain connections to an echo run beside
// the streams. Each starts with its own length, so both ends can tell if it is whole.

const (
	echoPiece     = 3000
	maxEchoPieces = 40
	maxEchoGap    = 2 * time.Second // between pieces
)

func (w *world) serveEcho(h *host) {
	listener := h.machine.ListenTCP(echoPort)
	w.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			w.running.Go(func() { w.echo(conn.(*memnet.Conn)) })
		}
	})
}

func (w *world) echo(conn *memnet.Conn) {
	defer conn.Close()
	_ = conn.SetLinger(0)
	var got bytes.Buffer
	if _, err := io.Copy(conn, io.TeeReader(conn, &got)); err != nil {
		return
	}
	if got.Len() < 4 || int(binary.BigEndian.Uint32(got.Bytes())) != got.Len() {
		w.witness.violate(SilentEnd, "a destination saw a clean end after %d bytes", got.Len())
	}
	_ = conn.SetLinger(-1)
}

// runEchoes keeps Config.Echoes connections open until the last send, and returns when all have ended.
func (w *world) runEchoes(ctx context.Context) {
	clients, destinations := w.scenario.OfKind(scenario.Client), w.scenario.OfKind(scenario.Destination)
	var all sync.WaitGroup
	for i := range w.config.Echoes {
		all.Go(func() {
			for ; w.meter.elapsed() < w.scenario.Duration(); time.Sleep(time.Second + rand.N(w.scenario.Duration()/20+1)) {
				w.tryEcho(ctx, fmt.Sprint("echo", i), w.hosts[clients[i%len(clients)]], w.hosts[destinations[i%len(destinations)]])
			}
		})
	}
	all.Wait()
}

func (w *world) tryEcho(ctx context.Context, name string, from, to *host) {
	g := from.gateway.Load()
	user, err := g.user(name)
	if err != nil {
		return
	}
	conn, err := user.DialEarly(ctx, netip.AddrPortFrom(to.machine.Addr(), echoPort).String())
	if err != nil {
		return
	}
	circuit := w.witness.newestCircuit(name)
	left := w.scenario.Duration() + cmp.Or(w.config.Drain, drain)/2 - w.meter.elapsed() // so that it can end within the drain
	sent := make([]byte, echoPiece*(1+min(rand.IntN(maxEchoPieces), max(int(left/maxEchoGap), 0))))
	_, _ = rand.NewChaCha8([32]byte{byte(len(sent))}).Read(sent)
	binary.BigEndian.PutUint32(sent, uint32(len(sent)))
	defer context.AfterFunc(ctx, conn.Abort)()
	defer conn.Abort()
	w.running.Go(func() { trickle(conn, sent) })

	got, err := io.ReadAll(conn)
	switch {
	case !bytes.HasPrefix(sent, got):
		w.witness.violate(WrongBytes, "%s got bytes that it had not sent", name)
	case err == nil && len(got) < len(sent):
		w.witness.violate(SilentEnd, "%s saw a clean end after %d of %d bytes", name, len(got), len(sent))
	case err == nil, g.ctx.Err() != nil:
	case ctx.Err() != nil:
		w.witness.violate(Stuck, "%s had %d of %d bytes, and no error; %s", name, len(got), len(sent), w.witness.describe(circuit))
	case len(got) == 0: // the witness judges the ending of one that was established
		if _, reasoned := errors.AsType[*lanternpost.Error](err); !reasoned {
			w.witness.violate(Dropped, "%s was refused without a reason: %v", name, err)
		}
	}
}

func trickle(conn *lanternpost.Conn, data []byte) {
	for ; len(data) > 0; data = data[echoPiece:] {
		if _, err := conn.Write(data[:echoPiece]); err != nil {
			return
		}
		time.Sleep(rand.N(maxEchoGap))
	}
	_ = conn.CloseWrite()
}
