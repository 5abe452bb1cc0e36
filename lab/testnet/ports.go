package testnet

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"lanternpost/lab/testnet/plan"
)

const (
	lowestPort = 2048
	blockPorts = 128
	portTries  = 200
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// browsersRefuse are the Fetch standard's bad ports in that range. An authority's page would not open on one.
var browsersRefuse = []int{2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080}

// reservePorts finds count free loopback ports in a row, from wanted if that is not 0. Until release it holds a
// port for each block of them, above those that nodes use, so that testnets side by
// side keep out of each other's range even while their nodes are down.
func reservePorts(count, wanted int) (first int, release func(), err error) {
	blocks := count/blockPorts + 1
	room := (plan.PortLimit-lowestPort)/blockPorts - blocks
	for try := 0; try < portTries && room >= 0; try++ {
		first = cmp.Or(wanted, lowestPort+rand.IntN(room+1)*blockPorts)
		refused := slices.ContainsFunc(browsersRefuse, func(port int) bool { return first <= port && port < first+count })
		if refused && try < portTries/2 { // a very large testnet, or one that wants its old ports, cannot avoid them
			continue
		}
		release, held := hold(plan.PortLimit+first/blockPorts, blocks)
		if held && free(first, count) {
			return first, release, nil
		}
		release()
	}
	return 0, nil, errors.New("found no free range of loopback ports")
}

func free(first, count int) bool {
	release, held := hold(first, count)
	release()
	return held
}

// hold binds TCP and UDP ports, and reports whether it got them all.
func hold(first, count int) (release func(), held bool) {
	var sockets []io.Closer
	release = func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
	}
	for port := first; port < first+count; port++ {
		address := netip.AddrPortFrom(loopback, uint16(port)).String()
		tcp, err := net.Listen("tcp", address)
		if err != nil {
			return release, false
		}
		sockets = append(sockets, tcp)
		udp, err := net.ListenPacket("udp", address)
		if err != nil {
			return release, false
		}
		sockets = append(sockets, udp)
	}
	return release, true
}
