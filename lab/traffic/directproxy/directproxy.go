// Package directproxy serves just the SOCKS5 that the referee's senders speak.
package directproxy

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
)

// Dial opens the onward connection to "host:port".
type Dial func(address string) (net.Conn, error)

// Serve proxies connections until l fails.
func Serve(l net.Listener, dial Dial) error {
	for {
		conn, err := l.Accept()
		if err != nil {
			return err
		}
		go proxy(conn, dial)
	}
}

func proxy(client net.Conn, dial Dial) {
	defer client.Close()
	target, err := handshake(client)
	if err != nil {
		return
	}
	server, err := dial(target.String())
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}) // succeeded
	go func() {
		_, _ = io.Copy(server, client)
		server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// handshake reads no further than the CONNECT, since data may follow it at once.
func handshake(client io.ReadWriter) (target netip.AddrPort, err error) {
	read := func(n byte) []byte {
		b := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(client, b)
		}
		return b
	}
	read(read(2)[1])                  // the methods on offer
	_, _ = client.Write([]byte{5, 2}) // choose username and password
	read(read(2)[1])                  // username
	read(read(1)[0])                  // password
	_, _ = client.Write([]byte{1, 0}) // accepted
	connect := read(10)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(connect[4:8])), binary.BigEndian.Uint16(connect[8:])), err
}
