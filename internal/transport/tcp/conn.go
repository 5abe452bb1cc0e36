package tcp

import "net"

// Conn reads and writes without telling the runtime of each system call. None of them can
// block, and the runtime's watch over them wakes a mostly idle process more than its traffic does.
type Conn struct {
	*net.TCPConn
	transfers
}

// Wrap takes over a connection.
func Wrap(conn *net.TCPConn) *Conn {
	c := &Conn{TCPConn: conn}
	c.init()
	return c
}
