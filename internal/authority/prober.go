package authority

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

// networkProber probes over the network: capacity under the authority's own
// key, and service as an ordinary client on another socket.
type networkProber struct {
	*probe.Prober
	client  *client.Client
	tracker *directory.Tracker
	dial    tunnel.DialFunc
	local   netip.Addr // that probes come from; invalid for any
}

func newNetworkProber(cfg Config, identity *keys.Identity, tracker *directory.Tracker, hooks Hooks) (*networkProber, error) {
	address, _ := netip.ParseAddrPort(cfg.ProbeListen) // empty gives the zero address
	echoes, err := udp.Listen(address)
	if err != nil {
		return nil, err
	}
	if address.IsValid() {
		address = netip.AddrPortFrom(address.Addr(), 0)
	}
	circuits, err := udp.Listen(address)
	if err != nil {
		return nil, errors.Join(err, echoes.Close())
	}
	if hooks.WrapSocket != nil {
		echoes, circuits = hooks.WrapSocket(echoes), hooks.WrapSocket(circuits)
	}
	return &networkProber{
		Prober:  probe.New(identity, echoes, int64(cfg.Bandwidth)),
		client:  client.New(client.Config{Socket: circuits, Directory: tracker}),
		tracker: tracker, dial: hooks.Dial, local: address.Addr(),
	}, nil
}

func (p *networkProber) close() {
	p.client.Close()
	p.Close()
}

func (p *networkProber) TryPort(ctx context.Context, id keys.ID, port Port) error {
	// Connecting a UDP socket sends nothing, and fails if there is no route.
	route, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.local, 0)), net.UDPAddrFromAddrPort(port.Addr))
	if err != nil {
		return errors.ErrUnsupported
	}
	route.Close()
	if port.Network == "tcp" {
		return tunnel.Check(ctx, p.dial, port.Addr)
	}
	_, err = p.Reach(ctx, id, port.Addr)
	return err
}

// Measure takes the published capacity as proven, so that a restart forgets nothing.
func (p *networkProber) Measure(ctx context.Context, id keys.ID, addr netip.AddrPort, d time.Duration) (int64, error) {
	if listed := p.tracker.Lookup(id); listed != nil {
		p.Vouch(id, listed.Addr, int64(listed.CapacityKbit)*1000)
	}
	return p.Prober.Measure(ctx, id, addr, d)
}

func (p *networkProber) TryCircuit(ctx context.Context, attempt survey.ServiceProbe, destination string) (established, legUp bool, err error) {
	user, err := p.client.NewUser("")
	if err != nil {
		return false, false, err
	}
	defer user.Close()
	conn, err := user.DialPath(ctx, attempt.Path, destination)
	if err != nil {
		return false, false, err
	}
	defer conn.Close()
	if err := conn.Established(ctx); err != nil {
		if errors.Is(err, reason.Unreachable) && attempt.Target != attempt.Path.Exit.ID {
			return false, false, err
		}
		return false, false, nil
	}
	for attempt.Leg >= 0 && !conn.Legs()[attempt.Leg].Up {
		if err := conn.Err(); err != nil {
			return false, false, err
		}
		if !pause(ctx, 50*time.Millisecond, nil) {
			return true, false, nil
		}
	}
	return true, true, nil
}
