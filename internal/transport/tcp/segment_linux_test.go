package tcp

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestBothEndsSendSmallSegments(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	asRemote := func(network, _ string, socket syscall.RawConn) error {
		return limitUnlessLoopback(network, "192.0.2.1:443", socket)
	}
	client, err := (&net.Dialer{Control: asRemote}).Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for name, conn := range map[string]net.Conn{"client": client, "server": server} {
		var segment int
		socket, _ := conn.(*net.TCPConn).SyscallConn()
		controlErr := socket.Control(func(fd uintptr) {
			segment, err = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
		})
		if err := errors.Join(controlErr, err); err != nil || segment > maxSegment {
			t.Errorf("the %s sends segments of %d bytes: %v", name, segment, err)
		}
	}
}
