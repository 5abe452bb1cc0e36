package relay

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

func TestCircuitsThatWaitForADestinationTakeTurnsToTryIt(t *testing.T) {
	const circuits = 100
	for downFor, wantErr := range map[time.Duration]error{5 * time.Second: nil, time.Hour: syscall.ECONNREFUSED} {
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			var dials atomic.Int32
			began := time.Now()
			r := testkit.Must(New(Config{
				Identity: keys.Generate(), Socket: network.Listen(network.NewAddr()), Bandwidth: 1e6, Memory: 64 << 20,
				Directory: directory.Fixed(&consensus.Document{}),
				Dial: func(context.Context, string) (TCPConn, error) {
					if dials.Add(1); time.Since(began) < downFor {
						return nil, syscall.ECONNREFUSED
					}
					return kernelConn{}, nil
				},
			}))
			defer r.endpoint.Close()
			var waiting sync.WaitGroup
			for range circuits {
				waiting.Go(func() {
					if _, err := r.dialDestination(t.Context(), "inbox.test:443", true); !errors.Is(err, wantErr) {
						t.Errorf("got %v, want %v", err, wantErr)
					}
				})
			}
			waiting.Wait()
			if took := time.Since(began); dials.Load() > 2*circuits+30 || took > min(downFor+retryGap, persistLimit) || len(r.outages) > 0 {
				t.Errorf("%d dials in %v, and %d outages are left", dials.Load(), took, len(r.outages))
			}
		})
	}
}

func TestAnExitKnowsItsOwnAddressesWithoutAListOfThem(t *testing.T) {
	noNetlink := func(netip.AddrPort) (bool, error) { return false, syscall.EAFNOSUPPORT }
	for text, want := range map[string]bool{"127.0.0.1": true, "203.0.113.10": false} {
		if got := testkit.Must(isLocal(netip.MustParseAddrPort(text+":80"), noNetlink)); got != want {
			t.Errorf("%s is local: %v", text, got)
		}
	}
}
