package node

import (
	"encoding/json"
	"net/netip"
	"os"
	"slices"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/path"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
)

// Atlas says where every host is. It is small enough for each of thousands of processes to hold.
type Atlas struct {
	Hosts           map[netip.AddrPort]uint16 // by listening address
	Regions         []uint16                  // by host
	Delays          [][]time.Duration         // by region and region
	Inboxes         map[int]string            // by host
	Peers, Services []int                     // hosts
	Trunks          map[int]scenario.Trunk    // by host
	Switch          netip.AddrPort            // this machine's, if it has one
	Direct          bool                      // see netem.Geography
}

// NewAtlas describes a network.
func NewAtlas(s *scenario.Scenario, network *layout.Network) *Atlas {
	a := &Atlas{Delays: s.DelayTable(), Hosts: map[netip.AddrPort]uint16{}, Inboxes: map[int]string{}, Trunks: map[int]scenario.Trunk{}}
	a.Peers, a.Services = s.Peers(), s.OfKind(scenario.Service)
	for _, t := range s.Trunks {
		a.Trunks[t.Host] = t
	}
	regions := s.Regions()
	for i, n := range network.Nodes {
		a.Regions = append(a.Regions, uint16(slices.Index(regions, n.Region)))
		for port := range uint16(layout.Ports(n.Kind)) {
			a.Hosts[n.Port(port)] = uint16(i)
		}
		if n.Kind == scenario.Destination {
			a.Inboxes[i] = network.InboxAddress(n)
		}
	}
	return a
}

// Write saves the atlas for nodes to read.
func (a *Atlas) Write(path string) error {
	text, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readAtlas(path string) (*Atlas, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	a := &Atlas{}
	return a, json.Unmarshal(text, a)
}

func (a *Atlas) delay(from, to int) time.Duration { return a.Delays[a.Regions[from]][a.Regions[to]] }

// Geography places one host. Only relays take datagrams at a listed address.
func (a *Atlas) Geography(host int, kind scenario.Kind) netem.Geography {
	nearest := slices.Min(a.Delays[a.Regions[host]])
	return netem.Geography{Listed: kind == scenario.Relay, Switch: a.Switch, Direct: a.Direct, Nearest: nearest, Delay: func(addr netip.AddrPort) time.Duration {
		if peer, listed := a.Hosts[addr]; listed {
			return a.delay(host, int(peer))
		}
		return 0
	}}
}

// destination returns the inbox that a simulated user's circuit leads to. The first peer stands for all.
func (a *Atlas) destination(c *client.Conn) int {
	host := int(a.Hosts[netip.MustParseAddrPort(c.Destination())])
	if slices.Contains(a.Peers, host) {
		return a.Peers[0]
	}
	return host
}

// route is a path as the emulated network sees it.
type route struct {
	entry, exit uint16
	toExit      time.Duration // one way, over the shortest leg
}

func (a *Atlas) route(from int, p path.Path) route {
	r := route{entry: a.Hosts[p.Entry.Addr], exit: a.Hosts[p.Exit.Addr]}
	for i, leg := range p.Legs {
		middle := int(a.Hosts[leg.Middle.Addr])
		if d := a.delay(from, int(r.entry)) + a.delay(int(r.entry), middle) + a.delay(middle, int(r.exit)); i == 0 || d < r.toExit {
			r.toExit = d
		}
	}
	return r
}
