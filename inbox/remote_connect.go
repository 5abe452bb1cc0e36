package inbox

import (
	"cmp"
	"context"
	"net"

	"lanternpost/inbox/internal/store/replica/mesh"
)

// Connect returns a Remote for the inbox that Run serves with c. It sends nothing yet.
//
// With peers, the Remote finds the other machines, sends each call to its shard's leader, and repeats it elsewhere if a machine
// fails. It reaches them on their ports for peers if the folder has peers.key, and otherwise only if their API is outside loopback.
// Other machines pass on the calls for one that it cannot reach, which is slower, so it warns c.Logger of that.
func Connect(c Config) (*Remote, error) {
	r, err := ConnectHere(c)
	if err != nil || !c.isReplicated() {
		return r, err
	} else if c, err = c.complete(); err != nil {
		return nil, err
	}
	here, peers := []origin{{"http", cmp.Or(c.API, defaultAPI)}}, c.machines().Addresses()
	if _, err := c.peersKey(); err == nil {
		if r.transport.DialTLSContext = c.visitPeer; !exists(c.Dir, storeDir) { // no inbox runs in this folder, so any program may have the API's port
			here = nil
		}
		r.findAmong(append(here, originsOf("https", peers)...), func(told routes) []origin { return originsOf("https", told.Peers) })
	} else if c.hasOpenAPI() {
		_, port, _ := net.SplitHostPort(c.API)
		for _, peer := range peers {
			here = append(here, origin{"http", onHostOf(peer, ":"+port)})
		}
		r.findAmong(here, func(told routes) []origin { return originsOf("http", told.APIs) })
	} else {
		c.Logger.Warn("every call goes through one machine, since the others need peers.key or plain_api", "machine", c.API, "peers", peers, "error", err)
		return r, nil
	}
	r.finder.address = c.Address
	r.finder.settled, r.finder.settle = context.WithCancel(context.Background())
	r.finder.missing = func(place string, cause error) {
		c.Logger.Warn("cannot reach one of the inbox's machines, so others pass its calls on, more slowly", "machine", place, "error", cause)
	}
	return r, nil
}

// ConnectHere is [Connect], for a Remote that calls only the machine at c.API.
func ConnectHere(c Config) (*Remote, error) {
	token, err := c.token()
	if err = cmp.Or(err, c.checkAPI()); err != nil {
		return nil, err
	}
	return NewRemote("http://"+cmp.Or(c.API, defaultAPI), token), nil
}

// visitPeer reads the key each time, since an operator may replace it.
func (c Config) visitPeer(ctx context.Context, _, place string) (net.Conn, error) {
	key, err := c.peersKey()
	if err != nil {
		return nil, err
	}
	return dialSecurely(ctx, place, func(ctx context.Context, raw net.Conn) (net.Conn, error) { return mesh.Visit(ctx, raw, key) })
}

// dialSecurely bounds the dial and the handshake.
func dialSecurely[Conn net.Conn](ctx context.Context, place string, handshake func(context.Context, net.Conn) (Conn, error)) (none Conn, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	raw, err := dialAPI(ctx, "tcp", place)
	if err != nil {
		return none, err
	}
	secure, err := handshake(ctx, raw)
	if err != nil {
		_ = raw.Close() // nothing of the call has gone
		return none, err
	}
	return secure, nil
}
