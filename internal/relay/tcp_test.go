package relay

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// Some dials are cancelled as they complete, and the rest are closed before any circuit has taken them.
func TestAnAbandonedDialIsNoCleanEnd(t *testing.T) {
	t.Parallel()
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		if _, err := io.Copy(io.Discard, conn); err == nil {
			t.Error("the destination saw a clean end")
		}
	})
	r := &Relay{config: Config{
		Directory:    directory.Fixed(&consensus.Document{Destinations: []string{address}}),
		AllowPrivate: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}}
	r.readBuffers, r.writeBuffers = newSocketBudgets(0)
	for patience, connected := time.Microsecond, 0; connected < 40; patience += patience/16 + 1 {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		conn, err := r.dialKernel(ctx, address)
		if cancel(); err == nil {
			connected++
			conn.Close()
		} else if patience > testkit.Patience {
			t.Fatal(err)
		}
	}
}
