package circuittest

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

// stingy spoils large packets past the first few in ten seconds, so chat passes and bulk crawls.
type stingy struct {
	udp.Socket
	since time.Time
	large int
}

func (s *stingy) Read(batch []udp.Datagram) (int, error) {
	n, err := s.Socket.Read(batch)
	if time.Since(s.since) > 10*time.Second {
		s.since, s.large = time.Now(), 0
	}
	for _, d := range batch[:n] {
		if len(d.Data) > 1000 {
			s.large++
			if s.large > 20 {
				clear(d.Data)
			}
		}
	}
	return n, err
}

func TestAServiceProbeFindsAMiddleThatStarvesBulk(t *testing.T) {
	t.Parallel()
	const starver = 2 // its leg
	specs := Standard(20, 1)
	specs[2+starver].Wrap = func(s udp.Socket) udp.Socket { return &stingy{Socket: s} }
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		config := testkit.Must(message.ServerTLS(keys.Generate()))
		inbox := func(raw net.Conn) {
			conn := tls.Server(raw, config)
			header := make([]byte, 4+8)
			if _, err := io.ReadFull(conn, header); err == nil {
				_ = message.AnswerProbe(conn, header[4:])
			}
			_, _ = io.Copy(io.Discard, raw)
		}
		socket, _ := n.Socket(100)
		service := probe.NewService(n.Client(socket), n.Directory, func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go inbox(far)
			return near, nil
		})
		whole := testkit.Must(path.Draw(n.Directory.Current(), n.Nodes[0].Listed, rand.New(rand.NewPCG(1, 1))))
		only, without := probe.Split(whole, starver)
		honest, _ := probe.Split(whole, 0)
		address := n.Host(inbox)
		for _, test := range []struct {
			name         string
			path         path.Path
			bulk, passes bool
		}{
			{"chat by the starver", only, false, true}, {"bulk by the starver", only, true, false},
			{"bulk by the others", without, true, true}, {"bulk by one other", honest, true, true},
		} {
			if err := service.Try(t.Context(), test.path, address, test.bulk); (err == nil) != test.passes {
				t.Errorf("%s: %v", test.name, err)
			}
		}
	})
}
