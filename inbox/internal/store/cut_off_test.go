//go:build unix

package store

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// A machine vanishes between two segments of one request, just after the statement that takes its turn.
func TestAProcessThatIsCutOffAmongItsClaimsLosesItsTurn(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	healthy := start(t, testkit.Must(postgres.Open(t.Context(), pgtest.URL("postgres", server)+"&standby=none", [32]byte{})), roomy)
	ctx, release := context.WithCancel(t.Context())
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		far := testkit.Must(net.Dial("unix", server.Socket()))
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for buffer := make([]byte, 1<<16); ; {
			n, err := near.Read(buffer)
			before, _, cut := bytes.Cut(buffer[:n], []byte("LOST"))
			if _, _ = far.Write(before); cut {
				<-ctx.Done()
			}
			if cut || err != nil {
				return
			}
		}
	})
	db := testkit.Must(postgres.Open(ctx, "postgres://postgres@"+proxy+"/postgres?sslmode=disable&standby=none", [32]byte{}))
	defer db.Close()
	var vanished sync.WaitGroup
	defer vanished.Wait()
	defer release()
	vanished.Go(func() {
		turn := kv.Turn{Claims: slices.Repeat([]int32{'L'<<24 | 'O'<<16 | 'S'<<8 | 'T'}, kv.MaxClaims)}
		_ = db.Update(ctx, turn, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{}, nil })
	})
	testkit.Eventually(t, "it to have its turn", func() bool {
		return server.SQL("select count(*) from pg_locks where locktype = 'advisory' and mode = 'ShareLock' and objid = 0") != "0"
	})
	if _, err := healthy.Next(t.Context(), "desk", Step{}); err != nil {
		t.Errorf("the service could not read: %v", err)
	}
}
