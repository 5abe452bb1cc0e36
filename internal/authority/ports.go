package authority

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"

	"lanternpost/internal/authority/weights"
)

// Port is one way to reach a relay.
type Port struct {
	Network string // "udp" or "tcp"
	Addr    netip.AddrPort
}

// otherPorts returns those that the consensus publishes beside UDP at Addr, which a relay needs to be listed at all.
func otherPorts(relay weights.Candidate) (ports []Port) {
	if relay.Addr6.IsValid() {
		ports = append(ports, Port{"udp", relay.Addr6})
	}
	for _, addr := range []netip.AddrPort{relay.Addr, relay.Addr6} {
		if relay.WillEnter && addr.IsValid() {
			ports = append(ports, Port{"tcp", addr})
		}
	}
	return ports
}

// closedPorts returns those of a relay's other ports that were tried and did not answer.
func closedPorts(ctx context.Context, prober Prober, relay weights.Candidate) (closed []Port) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	ports := otherPorts(relay)
	failures := make([]error, len(ports))
	var trying sync.WaitGroup
	for i, port := range ports {
		trying.Go(func() { failures[i] = prober.TryPort(ctx, relay.ID, port) })
	}
	trying.Wait()
	for i, err := range failures {
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			closed = append(closed, ports[i])
		}
	}
	return closed
}

// advice is the same at every authority, so that a relay can count them.
func (p Port) advice() string {
	loss := "clients whose UDP is blocked cannot use it; open that port"
	if p.Network == "udp" {
		loss = "that IPv6 address is left out of the consensus; open that port, or correct address6"
	}
	return fmt.Sprintf("the authorities cannot reach it over %s at %v, so %s", strings.ToUpper(p.Network), p.Addr, loss)
}
