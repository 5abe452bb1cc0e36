package relay

import (
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// faultySocket panics in a call that the relay makes under its lock.
type faultySocket struct{ udp.Socket }

func (faultySocket) SetReadDeadline(time.Time) error { panic("a bug") }

// A relay that crashes is restarted. One that hangs is not.
func TestAPanicUnderTheLockDoesNotHangTheRelay(t *testing.T) {
	var network memnet.Network
	r := testkit.Must(New(Config{
		Identity: keys.Generate(), Socket: faultySocket{network.Listen(network.NewAddr())}, Bandwidth: 1e6, Memory: 64 << 20,
		Directory: directory.Fixed(&consensus.Document{}),
	}))
	ended := make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		_ = r.Run(t.Context())
	}()
	select {
	case why := <-ended:
		if why == nil {
			t.Error("Run hid the panic")
		}
	case <-time.After(time.Minute):
		t.Error("Run hangs")
	}
}
