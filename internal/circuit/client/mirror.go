package client

import (
	"net"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
)

// KeptEntries lists the user's first entry. While that is absent, the entries in use come before it. The others stay hidden.
func (u *User) KeptEntries() (ids []keys.ID) {
	u.client.locked(func() {
		first := u.firstKept()
		if first == nil {
			return
		}
		for _, g := range u.guards {
			if first.absent() && len(g.circuits) > 0 && !g.absent() {
				ids = append(ids, g.ID)
			}
		}
		ids = append(ids, first.ID)
	})
	return ids
}

// DrawEntries draws the user's entries from the consensus that is held, and contacts none.
func (u *User) DrawEntries() {
	u.client.locked(func() { u.offered(u.client.directory.Current(), keys.ID{}) })
}

func (u *User) firstKept() *guard {
	if i := slices.IndexFunc(u.guards, func(g *guard) bool { return !g.Until.IsZero() && !g.Left }); i >= 0 {
		return u.guards[i]
	}
	return nil
}

// DialMirrorAt opens a stream for the consensus to any entry at the given address, and draws nothing. Only an entry that
// the user's network knows of already is asked on its lasting link. Any other gets a link that ends with the stream, so that the user's hidden entries look like strangers.
func (u *User) DialMirrorAt(entry consensus.Relay) (conn net.Conn, err error) {
	c := u.client
	c.locked(func() {
		if u.closed {
			err = &reason.Error{Code: reason.Closed}
			return
		}
		shown := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == entry.ID && (g == u.firstKept() || len(g.circuits) > 0) })
		if listed := c.directory.Lookup(entry.ID); shown >= 0 && listed != nil && listed.Addr == entry.Addr {
			conn, err = u.guards[shown].openMirror()
			return
		}
		g := u.passingGuard(entry)
		g.asGiven = true
		conn, err = g.openMirror()
		if err == nil {
			conn = passingMirror{conn, g}
		}
	})
	return conn, err
}

func (g *guard) openMirror() (net.Conn, error) {
	if err := g.connect(); err != nil {
		return nil, err
	}
	c, id := g.user.client, g.nextID()
	g.mirrors[id] = pipe.NewDirect(c.endpoint, &c.memory, g.link, id, func() { delete(g.mirrors, id) })
	return g.mirrors[id], nil
}

// passingMirror is a stream that has its link to itself.
type passingMirror struct {
	net.Conn
	guard *guard
}

func (m passingMirror) Close() error {
	defer m.guard.user.client.locked(m.guard.close)
	return m.Conn.Close()
}
