package testkit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Servers' ports are above a testnet's, and below those of outgoing connections.
const firstServerPort, serverPorts = 17000, 7000

// claims stay open until the process ends.
var claims struct {
	sync.Mutex
	sockets []net.PacketConn
}

// ServerAddress is a free loopback address, which nothing takes before its server's start
// or restart. Tests side by side keep off it, since this process holds a twin port.
func ServerAddress() string {
	claims.Lock()
	defer claims.Unlock()
	for _, i := range rand.Perm(serverPorts) {
		claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", firstServerPort+serverPorts+i))
		if err != nil {
			continue
		}
		claims.sockets = append(claims.sockets, claim)
		address := fmt.Sprint("127.0.0.1:", firstServerPort+i)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
	panic("no free loopback port")
}
