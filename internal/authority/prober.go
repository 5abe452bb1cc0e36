package authority

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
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

func newNetworkProber(cfg Config, dialInbox fetch.Dial, identity *keys.Identity, tracker *directory.Tracker, hooks Hooks) (*networkProber, error) {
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
	if hooks.WrapSocket == nil { // an emulated line knows one port
		p.UsePorts(udp.AnyPortOf(address.Addr()))
	}
	p.client = client.New(client.Config{Socket: circuits, Directory: tracker})
	p.service = probe.NewService(p.client, tracker, dialInbox)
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
	case (errors.Is(err, reason.Unreachable) || errors.Is(err, reason.ExitUnable)) && attempt.Target != route.Exit.ID, errors.Is(err, reason.StaleEpoch):
		return false, false, err
	case attempt.Leg < 0:
		return false, false, nil
	default:
		return len(control.Legs) > 1 && p.service.Try(ctx, control, destination, attempt.Bulk) == nil, false, nil
	}
}

func (p *networkProber) Hail(ctx context.Context, entry, relay consensus.Relay) error {
	return probe.Hail(ctx, p.client, entry, relay)
}
