package inbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lanternpost/inbox/internal/store"
)

const (
	// callerPatience is how long a newcomer waits for a call to end, while every connection has one.
	callerPatience = 2 * time.Second
	// callerLinger is how long a refused caller has in which to read why.
	callerLinger = 100 * time.Millisecond
)

// callers bounds an HTTP server's connections. A newcomer takes the place of the connection that
// has been idle for longest. If there is none, and none comes, it is told so.
type callers struct {
	net.Listener
	most     int
	freed    chan struct{} // a connection has ended or become idle
	refusing bool          // Accept's own

	mu   sync.Mutex
	open map[net.Conn]bool
	idle []net.Conn
}

// serveCallers is server.Serve, for a limited number of connections.
func serveCallers(server *http.Server, listener net.Listener, most int) error {
	c := &callers{Listener: listener, most: most, freed: make(chan struct{}, 1), open: map[net.Conn]bool{}}
	server.ConnState = c.note
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return store.WithCaller(ctx, func() bool { return hasHungUp(conn) })
	}
	return server.Serve(c)
}

func (c *callers) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = slices.DeleteFunc(c.idle, func(other net.Conn) bool { return other == conn })
	switch {
	case state == http.StateIdle && c.open[conn]:
		c.idle = append(c.idle, conn)
	case state == http.StateClosed:
		delete(c.open, conn)
	default:
		return
	}
	select {
	case c.freed <- struct{}{}:
	default:
	}
}

func (c *callers) Accept() (net.Conn, error) {
	for {
		conn, err := c.Listener.Accept()
		if err != nil {
			return nil, err
		} else if c.refusing = !c.awaitSeat(conn); !c.refusing {
			return conn, nil
		}
		c.refuse(conn)
	}
}

func (c *callers) awaitSeat(conn net.Conn) bool {
	for timeUp := time.After(callerPatience); !c.seat(conn); {
		if c.refusing {
			return false
		}
		select {
		case <-c.freed:
		case <-timeUp:
			return false
		}
	}
	return true
}

func (c *callers) seat(conn net.Conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) >= c.most {
		if len(c.idle) == 0 {
			return false
		}
		_ = c.idle[0].Close()
		delete(c.open, c.idle[0])
		c.idle = c.idle[1:]
	}
	c.open[conn] = true
	return true
}

func (c *callers) refuse(conn net.Conn) {
	defer conn.Close()
	status, failure := describe(fmt.Errorf("all %d connections of the API are in use, which is as many as the limit on open files allows", c.most))
	text, _ := json.Marshal(failure) // it holds only strings
	_ = conn.SetDeadline(time.Now().Add(callerLinger))
	fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", status, http.StatusText(status), len(text), text)
	_, _ = io.Copy(io.Discard, conn) // to close with its request unread would reset the connection
}
