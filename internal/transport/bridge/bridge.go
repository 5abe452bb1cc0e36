// Package bridge carries a client's datagrams to the entries through an unlisted host, over
// a WebSocket or one of Tor's pluggable transports. Package forwarder is that host's end.
//
// A bridge holds no key and is on no path. It sees what a user's network sees without one: the
// user's address, its entries, and sealed packets. It can do what such a network can, and no more.
package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"

	"lanternpost/internal/transport/tunnel"
)

// ErrBridge marks a failure of the bridges. Such errors name no address and no secret.
var ErrBridge = errors.New("no bridge works")

// Config describes a client's bridges. Only Transports and Proxy are optional.
type Config struct {
	// Lines are for Parse, best first.
	Lines []string
	// Transports has a program, or a socks5:// address on loopback, for the name of each pluggable transport.
	Transports map[string]string
	// Dial opens a WebSocket's connection, through the proxy if there is one.
	Dial tunnel.DialFunc
	// Proxy is the one that pluggable transports must use.
	Proxy  *url.URL
	Logger *slog.Logger
	// Changed is called after Tunnelled or Problem may have changed.
	Changed func()
	// Moved is called when a connection has ended or been replaced. Entries go on sending the old way until their links next speak.
	Moved func()
}

// opener opens a byte stream to a bridge. Its context covers only the opening.
type opener func(context.Context) (net.Conn, error)

// way is a bridge that the client can use.
type way struct {
	number  int // its place in Config.Lines, from 1
	open    opener
	problem error // its last failure since any bridge worked; under Socket.mu
}

// New checks the bridges, and returns a socket that connects once it has something to send.
func New(config Config) (*Socket, error) {
	s := newSocket(config.Changed, config.Moved)
	if err := s.addWays(config); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Socket) addWays(config Config) error {
	if n := len(config.Lines); n == 0 || n > maxBridges {
		return fmt.Errorf("%d bridges are listed, and a client takes 1 to %d", n, maxBridges)
	}
	var unusable error
	transports := map[string]*transport{}
	for i, text := range config.Lines {
		line, err := Parse(text)
		name, program := line.transport, config.Transports[line.transport]
		switch {
		case err != nil:
			return fmt.Errorf("bridge %d: %w", i+1, err)
		case line.site != nil:
			s.ways = append(s.ways, &way{number: i + 1, open: webSocketOpener(line, config.Dial, nil)})
		case program == "":
			unusable = fmt.Errorf("bridge %d needs the pluggable transport %s, and no program is named for that", i+1, name)
		default:
			if transports[name] == nil {
				if transports[name], err = newTransport(s.ctx, &s.workers, name, program, config.Proxy); err != nil {
					return err
				}
			}
			s.ways = append(s.ways, &way{number: i + 1, open: transports[name].opener(line)})
		}
	}
	if len(s.ways) == 0 {
		return unusable
	}
	if unusable != nil {
		config.Logger.Warn("passing over a bridge", "reason", unusable)
	}
	return nil
}
