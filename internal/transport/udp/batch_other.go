//go:build !linux

package udp

import (
	"net"
	"syscall"
)

// batcher makes one system call a datagram.
type batcher struct {
	conn        *net.UDPConn
	raw         syscall.RawConn
	fragmenting fragmenting
}

func (b *batcher) init(conn *net.UDPConn) (err error) {
	b.conn = conn
	b.raw, err = conn.SyscallConn()
	return err
}

func (b *batcher) read(batch []Datagram, _ bool) (int, error) {
	data := batch[0].Data[:cap(batch[0].Data)]
	n, addr, err := b.conn.ReadFromUDPAddrPort(data)
	if n > 0 && err != nil {
		return 0, nil // Windows reports a datagram that was too large as an error
	}
	if err != nil {
		return 0, err
	}
	batch[0] = Datagram{Addr: unmap(addr), Data: data[:n]}
	return 1, nil
}

func (b *batcher) write(batch []Datagram) {
	for i, d := range batch {
		b.fragmenting.send(b.raw, batch[i:i+1], func([]Datagram) { _, _ = b.conn.WriteToUDPAddrPort(d.Data, d.Addr) })
	}
}

func optionValue(on bool) int {
	if on {
		return 1
	}
	return 0
}
