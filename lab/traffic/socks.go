package traffic

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"time"

	"lanternpost/lab/scenario"
)

// Protocol constants from RFC 1928 and RFC 1929.
const (
	socksVersion   = 5
	authVersion    = 1
	methodPassword = 2
	commandConnect = 1
	addressIPv4    = 1
	addressIPv6    = 4
)

// SOCKS connects through the proxy of each stream's client host. The password changes
// with each attempt, which invites the proxy to leave a path that has just failed.
func SOCKS(dialProxy func(clientHost int) (net.Conn, error)) Connector {
	return func(ctx context.Context, stream scenario.Stream, attempt int, sink netip.AddrPort) (Conn, error) {
		conn, err := dialProxy(stream.Client)
		if err != nil {
			return nil, err
		}
		proxy := proxyConn{conn}
		defer proxy.interruptWith(ctx)()
		if err := requestConnect(proxy, stream.User, strconv.Itoa(attempt), sink); err != nil {
			conn.Close()
			return nil, err
		}
		return proxy, nil
	}
}

type proxyConn struct{ net.Conn }

// interruptWith makes reads fail when ctx ends, until stop is called.
func (c proxyConn) interruptWith(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = c.SetReadDeadline(time.Now()) })
}

func (c proxyConn) Established(ctx context.Context) error {
	defer c.interruptWith(ctx)()
	return readConnectReply(c)
}

// requestConnect logs in and sends a CONNECT. It does not wait for the reply, so
// that the caller's data can follow at once and save a round trip.
func requestConnect(proxy io.ReadWriter, user, password string, to netip.AddrPort) error {
	if err := exchange(proxy, []byte{socksVersion, 1, methodPassword}, methodPassword); err != nil {
		return err
	}
	login := append([]byte{authVersion, byte(len(user))}, user...)
	login = append(append(login, byte(len(password))), password...)
	if err := exchange(proxy, login, 0); err != nil {
		return err
	}
	request := append([]byte{socksVersion, commandConnect, 0, addressIPv4}, to.Addr().AsSlice()...)
	_, err := proxy.Write(binary.BigEndian.AppendUint16(request, to.Port()))
	return err
}

func exchange(proxy io.ReadWriter, request []byte, want byte) error {
	if _, err := proxy.Write(request); err != nil {
		return err
	}
	var reply [2]byte
	if _, err := io.ReadFull(proxy, reply[:]); err != nil {
		return err
	}
	if reply[1] != want {
		return fmt.Errorf("SOCKS login refused (% x)", reply)
	}
	return nil
}

func readConnectReply(proxy io.Reader) error {
	var reply [5]byte // up to the first byte of the bound address
	if _, err := io.ReadFull(proxy, reply[:]); err != nil {
		return err
	}
	if reply[1] != 0 {
		return fmt.Errorf("SOCKS CONNECT failed with code %d", reply[1])
	}
	addressLeft := int64(reply[4]) // a name's length
	switch reply[3] {
	case addressIPv4:
		addressLeft = 3
	case addressIPv6:
		addressLeft = 15
	}
	const portSize = 2
	_, err := io.CopyN(io.Discard, proxy, addressLeft+portSize)
	return err
}
