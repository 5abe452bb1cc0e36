// Package mesh carries messages among a fixed list of machines, over one mutual-TLS connection for each
// pair, which the earlier in the list dials. Messages of one channel arrive in order, or not at all:
// a machine that is out of reach or too slow loses them, and no sender ever waits.
package mesh

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/keys"
)

const (
	// MaxMessage is the most bytes in a message.
	MaxMessage = 40 << 20
	// MaxMachines is the longest list.
	MaxMachines = 256

	protocol = "lanternpost-replicas/2"
	// formerProtocol is offered only so that a refusal can say why.
	formerProtocol = "lanternpost-replicas/1"

	openTimeout   = 2 * time.Second
	redialPause   = 100 * time.Millisecond
	strangerSeats = 256
	// A machine with another key calls again well within strangerMemory.
	strangerMemory = 2 * openTimeout
)

// Why there is no link to a machine, other than the network's own errors.
var (
	ErrNoCall   = errors.New("it has not connected")
	ErrWrongKey = errors.New("it does not hold the key that is listed for it")
	// ErrStranger is only a hint, since a handshake that fails does not show who called.
	ErrStranger  = fmt.Errorf("%w, and a caller with another key has tried", ErrNoCall)
	ErrDiffers   = errors.New("its list of machines or of groups is not the same")
	ErrEarlier   = errors.New("a machine runs an earlier release")
	ErrMisplaced = errors.New("the process at its address runs as another peer")
)

// Machine is one of the list. Several may have the same key.
type Machine struct {
	Address string
	Key     keys.ID
}

// Channel is a line of messages. None holds up another, and those for Bulk give way to the rest.
type Channel struct {
	Number uint16
	Bulk   bool
}

// Settings are what a machine tells each other one as they connect.
type Settings [4]int64

// Config is one machine's part in a mesh.
type Config struct {
	Machines []Machine
	Self     int
	Identity *keys.Identity
	Listener net.Listener
	// SharedKey, if set, reads the key that all the machines have. When that changes, new connections use it.
	SharedKey func() (*keys.Identity, error)
	// Claimed says that the listener does not show which machine this is, as behind NAT. Run then fails with ErrTaken if it is another.
	Claimed bool
	// Terms must be the same on two machines for them to talk.
	Terms [32]byte
	// OnSettings, if set, is given another machine's Settings before any of its messages.
	Settings   Settings
	OnSettings func(machine int, settings Settings)
	// Needs reports whether this machine has anything to do with another.
	Needs func(machine int) bool
	// Receive is given each message to keep, and must not block.
	Receive func(from int, channel Channel, message []byte)
	// OnWrongKey is called for each handshake that fails because its ends hold different keys.
	OnWrongKey func()
}

// hello is the first that each end sends.
type hello struct {
	From, To uint16
	Terms    [32]byte
	Settings Settings
}

// Mesh is safe for concurrent use.
type Mesh struct {
	Config
	credentials atomic.Pointer[credentials]
	peers       []peer
	ownCall     [32]byte                // random terms, by which it knows a call from itself
	stranger    atomic.Pointer[refusal] // the last caller that failed its handshake
}

type refusal struct {
	at    time.Time
	cause error
}

type peer struct {
	mu      sync.Mutex
	link    *link
	trouble error
}

// New checks a configuration.
func New(c Config) (*Mesh, error) {
	if len(c.Machines) > MaxMachines || c.Self < 0 || c.Self >= len(c.Machines) {
		return nil, fmt.Errorf("a machine must be in its own list, of at most %d", MaxMachines)
	} else if c.Machines[c.Self].Key != c.Identity.ID() {
		return nil, errors.New("this machine's key is not the one that is listed for it")
	}
	m, listed := &Mesh{Config: c, peers: make([]peer, len(c.Machines))}, make([]keys.ID, len(c.Machines))
	rand.Read(m.ownCall[:])
	for i := range m.peers {
		m.peers[i].trouble, listed[i] = ErrNoCall, c.Machines[i].Key
	}
	return m, m.useKeys(c.Identity, listed)
}

// Run keeps the links up until ctx ends, and then closes the listener.
func (m *Mesh) Run(ctx context.Context) error {
	running, ctx := errgroup.WithContext(ctx)
	seats := accept.Seats{Max: 2*len(m.Machines) + strangerSeats, OnFull: func() {}}
	running.Go(func() error { return seats.Serve(ctx, m.Listener, m.answer) })
	if m.SharedKey != nil {
		running.Go(func() error { return m.followSharedKey(ctx) })
	}
	running.Go(func() error {
		if m.Claimed {
			if err := m.checkClaim(ctx); err != nil {
				return err
			}
			running.Go(func() error { return m.watchClaim(ctx) })
		}
		for to := m.Self + 1; to < len(m.Machines); to++ {
			if m.Needs(to) {
				running.Go(func() error { m.keepDialing(ctx, to); return nil })
			}
		}
		return nil
	})
	return running.Wait()
}

func (m *Mesh) keepDialing(ctx context.Context, to int) {
	for {
		if err := m.call(ctx, m.helloTo(to), func(c connection) { m.carry(to, c) }); err != nil {
			if m.peers[to].fail(nil, err); errors.Is(err, ErrWrongKey) {
				m.OnWrongKey()
			}
		}
		select {
		case <-time.After(redialPause):
		case <-ctx.Done():
			return
		}
	}
}

type connection struct {
	raw, secured net.Conn
	settings     Settings
}

// call dials the machine that a hello is for, and uses the connection if that machine answers.
func (m *Mesh) call(ctx context.Context, mine hello, use func(connection)) error {
	to := int(mine.To)
	raw, err := (&net.Dialer{Timeout: openTimeout}).DialContext(ctx, "tcp", m.Machines[to].Address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	_ = raw.SetDeadline(time.Now().Add(openTimeout))
	conn := tls.Client(raw, m.credentials.Load().tls)
	var theirs hello
	if err := binary.Write(conn, binary.BigEndian, mine); err != nil {
		return err
	} else if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
		return err
	} else if err := m.check(to, theirs, conn.ConnectionState()); err != nil {
		return err
	}
	use(connection{raw, conn, theirs.Settings})
	return nil
}

func (m *Mesh) answer(raw net.Conn) {
	_ = raw.SetDeadline(time.Now().Add(openTimeout))
	conn := accept.TLS(raw, m.credentials.Load().tls)
	var theirs hello
	if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
		if errors.Is(err, ErrEarlier) {
			m.stranger.Store(&refusal{time.Now(), ErrEarlier})
		} else if errors.Is(err, ErrWrongKey) || refusesOurKey(err) {
			m.stranger.Store(&refusal{time.Now(), ErrStranger})
			m.OnWrongKey()
		}
		return
	}
	from := int(theirs.From)
	// A second process must not take a link from the first. One that is dead ends within maxQuiet.
	if theirs.Terms == m.ownCall || from < m.Self && m.Trouble(from) == nil {
		return
	} else if binary.Write(conn, binary.BigEndian, m.helloTo(from)) != nil || from >= m.Self {
		return
	} else if err := m.check(from, theirs, conn.ConnectionState()); err != nil {
		m.peers[from].fail(nil, err)
		return
	}
	m.carry(from, connection{raw, conn, theirs.Settings})
}

// refusesOurKey compares texts, since crypto/tls does not export the type of an alert that it has received.
func refusesOurKey(err error) bool {
	const badCertificate = tls.AlertError(42)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == badCertificate.Error()
}

func (m *Mesh) helloTo(machine int) hello {
	return hello{uint16(m.Self), uint16(machine), m.Terms, m.Settings}
}

func (m *Mesh) check(machine int, theirs hello, state tls.ConnectionState) error {
	if keyOf(state) != m.credentials.Load().listed[machine] {
		return ErrWrongKey
	} else if theirs.Terms != m.Terms || int(theirs.To) != m.Self {
		return ErrDiffers
	} else if int(theirs.From) != machine {
		return ErrMisplaced
	}
	return nil
}

// carry makes a connection the link to a machine, in the place of any other, until it fails.
func (m *Mesh) carry(machine int, c connection) {
	if m.OnSettings != nil {
		m.OnSettings(machine, c.settings)
	}
	_ = c.raw.SetDeadline(time.Time{})
	keepUnsentShort(c.raw)
	l, p := newLink(c.raw, c.secured), &m.peers[machine]
	p.mu.Lock()
	if p.link != nil {
		_ = p.link.raw.Close()
	}
	p.link, p.trouble = l, nil
	p.mu.Unlock()
	p.fail(l, l.run(func(channel Channel, message []byte) { m.Receive(machine, channel, message) }))
}

// fail notes why a link ended, or with nil why none was made, unless there is a newer one.
func (p *peer) fail(l *link, cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link == l {
		p.link, p.trouble = nil, cause
	}
}

// Send queues a message of 1 to MaxMessage bytes, which must not be changed afterwards.
func (m *Mesh) Send(to int, channel Channel, message []byte) {
	if l := m.linkTo(to); l != nil {
		l.outbox.add(channel, message)
	}
}

// IsSending reports whether some of a channel's messages have yet to leave.
func (m *Mesh) IsSending(to int, channel Channel) bool {
	l := m.linkTo(to)
	return l != nil && l.outbox.holds(channel)
}

func (m *Mesh) linkTo(machine int) *link {
	p := &m.peers[machine]
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.link
}

// Trouble returns why there is no link to a machine, or nil if there is one.
func (m *Mesh) Trouble(machine int) error {
	p := &m.peers[machine]
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := m.stranger.Load(); last != nil && time.Since(last.at) < strangerMemory && machine < m.Self && p.link == nil && !errors.Is(p.trouble, ErrDiffers) {
		return last.cause
	}
	return p.trouble
}
