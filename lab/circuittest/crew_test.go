package circuittest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"lanternpost/lab/netem"
)

func TestRelaysThatSpreadTheirWorkNowAndThenChangeNoByte(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	for i := range specs {
		specs[i].Spread = func() bool { return (time.Now().UnixMilli()+int64(90*i))%500 < 400 }
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		for _, node := range n.Nodes {
			node.Link.Set(netem.Settings{Mbit: node.Mbit, LossPercent: 0.5})
		}
		s, _ := n.newSession()
		var echoes sync.WaitGroup
		for i, size := range []int{1, 500, 1400, 40_000, 1 << 20, 2 << 20} {
			conn, sent, got := dial(t, s, n.echoAddress()), make([]byte, size), make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(sent)
			echoes.Go(func() { _, _ = conn.Write(sent) })
			echoes.Go(func() {
				if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("%d bytes did not come back as sent: %v", size, err)
				}
			})
		}
		time.Sleep(time.Second)
		n.Nodes[2].Restart() // whose cells the ends rescue
		echoes.Wait()
	})
}
