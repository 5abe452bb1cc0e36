package testkit

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// ServerAddress is a free loopback address for another process to listen on. It is
// below the ports of outgoing connections, and above a testnet's, so
// none takes it before a start or a restart.
func ServerAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", 17000+rand.N(3000))
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}
