package bundle

import "net/netip"

// Config describes one switch.
type Config struct {
	Machines []netip.Addr // each has its own IPv4 address
	Index    int
	Port     uint16 // the first of Ports, on every machine
	// Lanes spreads what goes to one machine over this many bundles, as small as among so many times more machines.
	Lanes int
	// TCP has it carry the IP packets for TCPAddresses too, and send no bundle sooner than sparingGather.
	TCP bool
}

func (c Config) own() netip.Addr { return c.Machines[c.Index] }

// Addr is where the machine's hosts send.
func (c Config) Addr() netip.AddrPort { return netip.AddrPortFrom(c.own(), c.Port) }
