package udp

import "net/netip"

// ListenForTrains is Listen for a load generator, which takes trains whole and never naps.
func ListenForTrains(addr netip.AddrPort) (Socket, error) {
	s, err := open(addr)
	if err != nil {
		return nil, err
	}
	s.acceptTrains()
	return s, nil
}
