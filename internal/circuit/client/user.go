package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/cell"
)

// User is one person's place in the network: two entries that are kept for months,
// stand-ins for the network that it is on, and the count of its draws.
type User struct {
	// BeforeDraws, if set before the user is shared, is called once there is a consensus. It may fill in the user's file.
	BeforeDraws func()

	client    *Client
	stateFile string

	history
	guards      []*guard // in order of preference
	spareDraws  path.Budget
	visit       visit
	triedFirst  bool // the last term began at the first entry
	entriesLeft int
	circuits    int     // of its sessions
	waiting     []*Conn // refused circuits, until they start again
	resetting   []*Conn // aborted circuits that were kept, the oldest first
	lingering   int
	saveDue     bool
	closed      bool

	firstSave  sync.Once
	firstSaved chan struct{}
	saving     sync.Mutex // held without the Endpoint's lock
	stored     savedState // under saving: the file as this process last saw it
}

// NewUser returns a user that keeps its state in stateFile, or only in memory if that is "".
func (c *Client) NewUser(stateFile string) (*User, error) {
	u := &User{client: c, stateFile: stateFile}
	if err := u.load(); err != nil {
		return nil, fmt.Errorf("%s: %w", stateFile, err)
	}
	c.locked(func() {
		u.closed = c.ctx.Err() != nil
		if !u.closed {
			c.users = append(c.users, u)
			c.endpoint.Cells.Limit += userMemory / cell.Footprint
		}
	})
	return u, nil
}

// current waits for the consensus in force, and then calls work under the lock.
func (u *User) current(ctx context.Context, work func(*consensus.Document) error) error {
	if _, err := u.client.directory.InForce(ctx); err != nil {
		return err
	} else if err := u.awaitFirstSave(ctx); err != nil {
		return err
	}
	if err := u.client.awaitDialTurn(ctx); err != nil {
		return err
	}
	defer u.client.endDialTurn()
	var err error = &reason.Error{Code: reason.Closed}
	u.client.locked(func() {
		if !u.closed {
			err = work(u.client.directory.Current())
		}
	})
	return err
}

// DialMirror opens a stream to the user's entry, which hands on the consensus.
func (u *User) DialMirror(ctx context.Context) (conn net.Conn, err error) {
	err = u.current(ctx, func(doc *consensus.Document) error {
		g, err := u.entry(doc, keys.ID{})
		if err == nil {
			conn, err = g.openMirror()
		}
		return err
	})
	return conn, err
}

// Close gives closed circuits a moment to deliver, and ends all circuits and links.
func (u *User) Close() {
	u.client.linger(func() bool { return u.lingering > 0 || u.owesReset() })
	due := false
	u.client.locked(func() {
		u.close()
		due = u.saveDue
	})
	if due {
		u.save()
	}
}

// owesReset reports whether an entry has yet to acknowledge the end of a circuit that was just aborted and not kept.
// If the link closed before that, the exit might keep the destination's connection until its lease ran out.
func (u *User) owesReset() bool {
	return slices.ContainsFunc(u.guards, func(g *guard) bool {
		return u.client.endpoint.Now() < g.resetUntil && g.link != nil && g.link.Open() && g.link.Holds(cell.Destroy)
	})
}

func (u *User) close() {
	if u.closed {
		return
	}
	c := u.client
	u.closed = true
	c.users = without(c.users, u)
	c.endpoint.Cells.Limit -= userMemory / cell.Footprint
	for _, conn := range slices.Clone(u.waiting) {
		conn.fail(reason.Closed)
	}
	for _, g := range slices.Clone(u.guards) {
		g.close()
	}
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
