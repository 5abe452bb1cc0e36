package tcp

import (
	"errors"
	"net"
)

// StopKeepAlives leaves it to a link to test the connection that carries it. TCP's own probes would wake a phone's radio every 15 s.
func StopKeepAlives(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false) // fails only once closed
	}
}

// WithoutAddresses returns the cause of a connection's failure, which is fit for a log.
func WithoutAddresses(err error) error {
	for failure, ok := errors.AsType[*net.OpError](err); ok; failure, ok = errors.AsType[*net.OpError](err) {
		err = failure.Err
	}
	if failure, ok := errors.AsType[*net.DNSError](err); ok {
		return errors.New(failure.Err)
	}
	return err
}
