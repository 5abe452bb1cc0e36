package circuittest

import (
	"net"
	"sync"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/replay"
)

// hostInboxBehind runs a real inbox, with its real timeouts. Each connection is first shown to
// meddle, which plays the exit or the inbox's host, and returns what goes on to the inbox, or nil.
func (n *Network) hostInboxBehind(meddle func(net.Conn) net.Conn) message.Address {
	_, address := n.openInboxBehind(meddle)
	return address
}

func (n *Network) openInboxBehind(meddle func(net.Conn) net.Conn) (*inbox.Inbox, message.Address) {
	identity, listener := keys.Generate(), &handedListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	in := testkit.Must(rig.OpenInbox(inbox.Config{Dir: "memory", Identity: identity.Ed25519()}, replay.MemoryDB(), time.Now)).(*inbox.Inbox)
	go func() { _ = in.Serve(listener) }()
	n.t.Cleanup(func() { _ = in.Close() })
	return in, message.Address{Key: identity.ID(), HostPort: n.Host(func(conn net.Conn) {
		if conn = meddle(conn); conn != nil {
			listener.hand(conn)
		}
	})}
}

// handedListener accepts the connections that it is handed.
type handedListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// hand returns once the server has closed the connection.
func (l *handedListener) hand(conn net.Conn) {
	done := make(chan struct{})
	select {
	case l.conns <- handedConn{conn, sync.OnceFunc(func() { close(done) })}:
		<-done
	case <-l.closed:
	}
}

func (l *handedListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l *handedListener) Close() error   { l.once.Do(func() { close(l.closed) }); return nil }

func (l *handedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

type handedConn struct {
	net.Conn
	closed func()
}

func (c handedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}
