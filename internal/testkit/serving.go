package testkit

import (
	"net"
	"sync"
)

// StartServing returns once serve has taken the listener over, so that closing its server frees the port.
func StartServing(listener net.Listener, serve func(net.Listener) error) {
	begun := make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	go func() {
		defer begin()
		_ = serve(watchedListener{listener, begin})
	}()
	<-begun
}

type watchedListener struct {
	net.Listener
	accepting func()
}

func (l watchedListener) Accept() (net.Conn, error) {
	l.accepting()
	return l.Listener.Accept()
}
