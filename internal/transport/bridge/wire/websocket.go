package wire

import (
	"context"
	"net"

	"github.com/coder/websocket"
)

// Stream makes a byte stream of a WebSocket's binary messages. Its Close does not wait for the peer's goodbye.
func Stream(socket *websocket.Conn) net.Conn {
	return stream{websocket.NetConn(context.Background(), socket, websocket.MessageBinary), socket}
}

type stream struct {
	net.Conn
	socket *websocket.Conn
}

func (s stream) Close() error {
	defer s.Conn.Close() // which stops the deadlines' timers
	return s.socket.CloseNow()
}
