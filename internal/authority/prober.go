package authority

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/relay/drill"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

// networkProber probes over the network: capacity under the authority's own
// key, and service as an ordinary client on another socket.
type networkProber struct {
	*probe.Prober
	client  *client.Client
	service *probe.Service
	dial    tunnel.DialFunc
	local   netip.Addr // that probes come from; invalid for any
}

func newNetworkProber(cfg Config, identity *keys.Identity, tracker *directory.Tracker, hooks Hooks) (*networkProber, error) {
	address, _ := netip.ParseAddrPort(cfg.ProbeListen) // empty gives the zero address
	probes, err := udp.Listen(address)
	if err != nil {
		return nil, err
	}
	circuitAddress := netip.AddrPortFrom(address.Addr(), 0)
	if cfg.CircuitListen != "" {
		circuitAddress = netip.MustParseAddrPort(cfg.CircuitListen)
	}
	circuits, err := udp.Listen(circuitAddress)
	if err != nil {
		return nil, errors.Join(err, probes.Close())
	}
	if hooks.WrapSocket != nil {
		probes, circuits = hooks.WrapSocket(probes), hooks.WrapSocket(circuits)
	}
	p := &networkProber{Prober: probe.New(identity, probes, int64(cfg.Bandwidth)), dial: hooks.Dial, local: address.Addr()}
	p.client = client.New(client.Config{Socket: circuits, Directory: tracker})
	p.service = probe.NewService(p.client, hooks.Dial)
	return p, nil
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

func (p *networkProber) Measure(ctx context.Context, relay weights.Candidate, chatKbit uint32, start time.Time, d time.Duration) (int64, error) {
	return p.Prober.Measure(ctx, probe.Request{
		ID: relay.ID, Addr: relay.Addr, Kbit: weights.Kbit(relay.Bandwidth), ChatKbit: chatKbit, Start: start, Length: d,
	})
}

func (p *networkProber) Drill(ctx context.Context, d *survey.Drill, start time.Time) []survey.Count {
	ctx, cancel := context.WithDeadline(ctx, start.Add(d.Length+handshakeLimit/2))
	defer cancel()
	counts, id, began := make([]survey.Count, len(d.Calls)), probe.NewID(), time.Now()
	linkKeys := make([][32]byte, len(d.Calls))
	for i, call := range d.Calls {
		linkKeys[i], _ = call.Relay.ID.LinkKey() // it has completed a handshake under that key
	}
	var calling sync.WaitGroup
	defer calling.Wait()
	for i, planned := range d.Calls {
		call := drill.Call{ID: id, Length: d.Length, ChatKbit: planned.ChatKbit}
		for _, pair := range planned.Pairs {
			call.Pairs = append(call.Pairs, drill.Pair{Key: linkKeys[pair.Peer], Kbit: pair.Kbit})
			if (i < pair.Peer) == ((i+pair.Peer)%2 == 0) { // each dials about half of its peers
				call.Pairs[len(call.Pairs)-1].Addr = d.Calls[pair.Peer].Relay.Addr
			}
		}
		calling.Go(func() {
			if count, err := p.Call(ctx, planned.Relay.ID, planned.Relay.Addr, start, call); err == nil {
				counts[i] = survey.Count{ReceivedKbit: count.ReceivedKbit, ChatKbit: count.ChatKbit}
			}
		})
		// The calls are spread over the first fifth of the notice.
		pause(ctx, time.Until(began.Add(start.Sub(began)/5*time.Duration(i)/time.Duration(len(d.Calls)))), nil)
	}
	return counts
}

// TryCircuit tries a middle on a circuit of its leg alone. If that fails, the other legs show whether the ends were at fault.
func (p *networkProber) TryCircuit(ctx context.Context, attempt survey.ServiceProbe, destination string) (carried, byLeg bool, err error) {
	route, control := attempt.Path, attempt.Path
	if attempt.Leg >= 0 {
		route, control = probe.Split(attempt.Path, attempt.Leg)
	}
	err = p.service.Try(ctx, route, destination, attempt.Bulk)
	switch {
	case err == nil:
		return true, true, nil
	case errors.Is(err, reason.Unreachable) && attempt.Target != route.Exit.ID, errors.Is(err, reason.StaleEpoch):
		return false, false, err
	case attempt.Leg < 0:
		return false, false, nil
	default:
		return len(control.Legs) > 1 && p.service.Try(ctx, control, destination, attempt.Bulk) == nil, false, nil
	}
}
