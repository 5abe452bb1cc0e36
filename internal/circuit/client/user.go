package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/cell"
)

const (
	stateVersion = 1
	guardLife    = 60 * 24 * time.Hour
	// A user tries this many listed entries, in order, and remembers a few that have left.
	maxListedGuards, maxGuards = 3, 8
)

// User is one person's place in the network: an entry that is kept for months, and
// spares for when it is down.
type User struct {
	client    *Client
	stateFile string
	guards    []*guard           // in order of preference
	movedAt   time.Time          // when it last left an entry that had lost its weight
	waiting   map[*Conn]struct{} // refused circuits, until they start again
	redraws   path.Budget
	lingering int
	closed    bool
	saving    sync.Mutex // held without the Endpoint's lock
}

type savedState struct {
	Version int          `json:"version"`
	Entries []savedGuard `json:"entries"`
	MovedAt time.Time    `json:"moved_at,omitzero"`
}

type savedGuard struct {
	ID    keys.ID   `json:"id"`
	Until time.Time `json:"until"`
}

// NewUser returns a user that keeps its entries in stateFile, or only in memory if that is "".
func (c *Client) NewUser(stateFile string) (*User, error) {
	u := &User{client: c, stateFile: stateFile, waiting: map[*Conn]struct{}{}}
	if err := u.load(); err != nil {
		return nil, fmt.Errorf("%s: %w", stateFile, err)
	}
	c.locked(func() {
		if u.closed = c.ctx.Err() != nil; !u.closed {
			c.users[u] = struct{}{}
			c.endpoint.Cells.Limit += userMemory / cell.Footprint
		}
	})
	return u, nil
}

func (u *User) load() error {
	text, err := os.ReadFile(u.stateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var state savedState
	if err == nil {
		err = json.Unmarshal(text, &state)
	}
	if err == nil && state.Version != stateVersion {
		err = fmt.Errorf("its format is version %d, and this program reads version %d", state.Version, stateVersion)
	}
	u.movedAt = state.MovedAt
	for _, saved := range state.Entries {
		u.guards = append(u.guards, &guard{savedGuard: saved, user: u})
	}
	return err
}

func (u *User) save() {
	u.saving.Lock()
	defer u.saving.Unlock()
	state := savedState{Version: stateVersion}
	u.client.locked(func() {
		state.MovedAt = u.movedAt
		for _, g := range u.guards {
			state.Entries = append(state.Entries, g.savedGuard)
		}
	})
	text, err := json.Marshal(state)
	if err == nil {
		err = config.WriteAtomic(u.stateFile, text, 0o600)
	}
	if err != nil {
		u.client.logger.Error("the choice of entry could not be saved", "error", err)
	}
}

// entry returns the first entry that is listed and answers. Load is no reason to
// leave one, or an attacker could drive users to its own.
func (u *User) entry(doc *consensus.Document) (*guard, error) {
	c := u.client
	now := c.directory.Now()
	listed, known := u.listedGuards(doc, now)
	up := slices.IndexFunc(listed, func(g *guard) bool { return !g.down() })
	if len(listed) == 0 || up < 0 && len(listed) < maxListedGuards && u.redraws.Spend(now) {
		if r, err := path.DrawEntry(doc, c.random, known...); err == nil {
			up, listed = len(listed), append(listed, u.addGuard(r, now))
		}
	}
	if len(listed) == 0 {
		return nil, &reason.Error{Code: reason.NoPath}
	}
	if up > 0 && listed[up].standsIn(listed[0]) {
		return listed[up], nil
	}
	return listed[0], nil
}

// listedGuards returns the guards that doc offers, and the identities of all. It
// gives up for good one that is no entry any more. It leaves its usual entry for having
// no weight only once in a guard's life, since a long flood can bring that about.
func (u *User) listedGuards(doc *consensus.Document, now time.Time) (listed []*guard, known []keys.ID) {
	for _, g := range u.guards {
		if now.After(g.Until) {
			continue
		}
		known = append(known, g.ID)
		switch r := doc.Lookup(g.ID); {
		case r == nil:
		case r.Side != consensus.Entry:
			u.giveUp(g)
		case r.EndWeight == 0 && len(listed) == 0 && now.Sub(u.movedAt) > guardLife:
			u.movedAt = now
			u.giveUp(g)
		default:
			g.relay, listed = *r, append(listed, g)
		}
	}
	return listed, known
}

func (u *User) giveUp(g *guard) {
	g.Until = time.Time{}
	u.saveSoon()
}

func (u *User) saveSoon() {
	if u.stateFile != "" {
		u.client.workers.Go(u.save)
	}
}

func (u *User) addGuard(r consensus.Relay, now time.Time) *guard {
	c := u.client
	u.guards = slices.DeleteFunc(u.guards, func(g *guard) bool {
		gone := len(u.guards) >= maxGuards && c.directory.Lookup(g.ID) == nil
		return g.link == nil && len(g.circuits) == 0 && (gone || now.After(g.Until))
	})
	g := &guard{savedGuard: savedGuard{r.ID, now.Add(c.jitter(guardLife * 4 / 5))}, user: u, relay: r}
	u.guards = append(u.guards, g)
	u.saveSoon()
	return g
}

// current waits for a consensus, and then calls work under the lock.
func (u *User) current(ctx context.Context, work func(*consensus.Document) error) error {
	doc, err := u.client.directory.Wait(ctx)
	if err != nil {
		return err
	}
	u.client.dialling.Lock()
	defer u.client.dialling.Unlock()
	u.client.locked(func() {
		if err = (&reason.Error{Code: reason.Closed}); !u.closed {
			err = work(doc)
		}
	})
	return err
}

// DialMirror opens a stream to the user's entry, which hands on the consensus.
func (u *User) DialMirror(ctx context.Context) (conn net.Conn, err error) {
	err = u.current(ctx, func(doc *consensus.Document) error {
		g, err := u.entry(doc)
		if err != nil {
			return err
		}
		if err := g.connect(); err != nil {
			return err
		}
		id := g.nextID()
		g.mirrors[id] = pipe.NewDirect(u.client.endpoint, &u.client.memory, g.link, id, func() { delete(g.mirrors, id) })
		conn = g.mirrors[id]
		return nil
	})
	return conn, err
}

// Close gives closed circuits a moment to deliver, and ends all circuits and links.
func (u *User) Close() {
	u.client.linger(&u.lingering)
	u.client.locked(u.close)
}

func (u *User) close() {
	if u.closed {
		return
	}
	c := u.client
	u.closed = true
	delete(c.users, u)
	c.endpoint.Cells.Limit -= userMemory / cell.Footprint
	for conn := range u.waiting {
		conn.fail(reason.Closed)
	}
	for _, g := range u.guards {
		g.close()
	}
}
