//go:build knownbugs

package lanternpost_test

import (
	"context"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugSlowBridgeIsKept(t *testing.T) {
	slow, sound := newFront(t), newFront(t)
	conn := dialEcho(t, bridgedClient(t, slow.address, sound.address))
	testkit.CheckEcho(t, conn, 100)
	slow.pause.Store(int64(200 * time.Millisecond))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	testkit.CheckEcho(t, conn, 1<<20)
}
