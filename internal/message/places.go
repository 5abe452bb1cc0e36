package message

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/keys"
)

// MaxSpares is how many of its other processes an inbox names in a welcome.
const MaxSpares = 3

// Route is how a stream reaches its inbox. Only Dial is required.
type Route struct {
	Dial DialAt
	// SecondExit may be nil.
	SecondExit *SecondExit
	// Listed waits for a consensus, and returns its prekeys and the network's time.
	Listed func(context.Context) (prekeys [][]byte, now time.Time, err error)
	// NoEarlyData makes every connection wait for its handshake.
	NoEarlyData bool
	// KeepAlive is how long the inbox may be quiet before it is pinged. Zero is never.
	KeepAlive time.Duration
	Sleep     *Sleep
	// Resumed says that an earlier run may have sent messages beyond the state's Saved, and files.
	Resumed bool
	// Memory, unless it is nil, is shared with the stream's earlier runs.
	Memory *Memory
	// Masthead may be nil. Transfers ask for it only if it has Heeded.
	Masthead *MastheadWatch
	// KnownOnly has an inbox that lacks the stream refuse it with ErrStranger.
	KnownOnly bool
	// KeepsNothing is for a source that stores no reply. The inbox then counts none as taken, whatever the stream is told.
	KeepsNothing bool
	// CountsOnly is for a stream whose Receive is never called. The inbox then sends no reply's body.
	CountsOnly bool

	onChain func([]*x509.Certificate) // is shown the inbox's succession, under the lock
}

// place is where a connection goes: the inbox's address, or one of its processes.
type place struct {
	hostPort string
	prekey   *Prekey // for early data, or nil
	// listed reports whether the consensus listed the inbox at the dial.
	listed func() bool
	// amongOthers says that it listed a process at another place too.
	amongOthers bool
}

// places chooses among an inbox's processes, which are all alike. A stream stays with one
// that works, and otherwise tries each in turn.
type places struct {
	current string   // the last that was dialled
	works   bool     // it has sent a welcome
	sentTo  string   // where the inbox asked the stream to go
	spares  []string // as the last welcome named them
	tried   []string // since that welcome
}

// next returns where to dial. listed yields a process that the consensus lists and that is wanted, or "".
func (p *places) next(state *State, failed bool, listed func(wanted func(string) bool) string) string {
	if failed || !p.works {
		p.tried = append(p.tried, p.current)
	}
	untried := func(hostPort string) bool { return hostPort != "" && !slices.Contains(p.tried, hostPort) }
	choose := func() string {
		preferred := []string{p.sentTo, "", p.current}
		if state.Former != "" {
			preferred[1] = state.Inbox.HostPort // the inbox is moving there
		}
		preferred = append(preferred, p.spares...)
		if i := slices.IndexFunc(preferred, untried); i >= 0 {
			return preferred[i]
		} else if process := listed(untried); process != "" {
			return process
		}
		addresses := []string{state.Inbox.HostPort, state.Former, ""}
		return addresses[slices.IndexFunc(addresses, func(hostPort string) bool { return hostPort == "" || untried(hostPort) })]
	}
	choice := choose()
	if choice == "" {
		p.tried, p.current = nil, ""
		choice = choose()
	}
	p.current, p.works, p.sentTo = choice, false, ""
	return choice
}

// noteMove takes the place that the inbox sends the stream to, and any spares for that one.
func (p *places) noteMove(named []string) {
	if len(named) > 0 {
		p.sentTo = named[0]
	}
	if len(named) > 1 {
		p.spares = named[1:]
	}
}

// dial opens a circuit to one of the inbox's places.
func (ch *channel) dial(ctx context.Context) (_ net.Conn, to place, err error) {
	encoded, now, err := ch.listed(ctx)
	if err != nil {
		return nil, to, err
	}
	ch.mu.Lock()
	ch.listing = false
	ch.shareInbox()
	inbox := ch.state.Inbox.Key
	prekeys := prekeysOf(encoded, inbox)
	to.listed = func() bool { return listsInbox(encoded, inbox, now) }
	to.hostPort = ch.places.next(&ch.state, ch.trouble != nil, func(wanted func(string) bool) string {
		anyOf := func(prekeys []*Prekey) string {
			for _, i := range rand.Perm(len(prekeys)) {
				if place := cmp.Or(prekeys[i].Place, ch.state.Inbox.HostPort); wanted(place) && prekeys[i].valid(now) {
					return place
				}
			}
			return ""
		}
		if place := anyOf(prekeys); place != "" {
			return place
		}
		return anyOf(successorsPrekeys(encoded, inbox))
	})
	to.amongOthers = slices.ContainsFunc(prekeys, func(p *Prekey) bool { return p.Place != "" && p.Place != to.hostPort && p.valid(now) })
	// The hello of an older stream holds its secret, which early data would not protect for good.
	early := !ch.route.NoEarlyData && ch.state.Signs()
	if to.hostPort != ch.state.Inbox.HostPort && to.hostPort != ch.state.Former {
		prekeys = slices.DeleteFunc(prekeys, func(p *Prekey) bool { return p.Place == "" }) // those are the address's
	}
	ch.mu.Unlock()
	if early {
		to.prekey = newestFor(prekeys, to.hostPort, now)
	}
	raw, err := ch.route.Dial(ctx, to.hostPort)
	return raw, to, err
}

// triedAddress reports whether the last dial was to the inbox's own address. A refusal at one of its
// processes says nothing of the inbox, since a listed place may be stale or not yet allowed.
func (ch *channel) triedAddress() bool {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.places.current == ch.state.Inbox.HostPort || ch.places.current == ch.state.Former
}

// followKey is called with the lock held, once the inbox has answered. An earlier key is no longer accepted after that.
func (c *connection) followKey() {
	if c.secure == nil {
		return
	}
	state, chain := &c.channel.state, c.secure.ConnectionState().PeerCertificates
	if steps, succeeds := handovers(chain, state.Inbox.Key); succeeds { // or else a transfer has learnt a later key
		state.Inbox.Key, state.handovers = KeyOf(chain[0]), state.handovers+steps
		for i := int(steps) - 1; i > 0; i-- {
			c.channel.skippedKeys = append(c.channel.skippedKeys, KeyOf(chain[i]))
		}
	}
	if c.channel.route.onChain != nil {
		c.channel.route.onChain(chain)
	}
	c.channel.shareInbox()
}

// InboxHadKey connects to a state's inbox, and reports whether its handshake leads from key to its present one.
// It is false if the state's own key is no longer at that place.
func InboxHadKey(ctx context.Context, state State, route Route, key keys.ID) (had bool, _ error) {
	answered, answer := context.WithCancel(ctx)
	defer answer()
	shown := false
	route.onChain = func(chain []*x509.Certificate) {
		_, had = handovers(chain, key)
		shown = true
		answer()
	}
	stream := OpenAt(ctx, state, route)
	_, err := stream.Welcome(answered)
	if stream.Close(); shown || errors.Is(err, ErrWrongInbox) && ctx.Err() == nil {
		return had, nil
	}
	return false, err
}

// SkippedKeys returns the retired keys of the inbox that the stream has gone past without using them, oldest first.
func (s *Stream) SkippedKeys() []keys.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.skippedKeys)
}

// follow is called with the lock held, at a connection's first welcome. It takes the inbox's places from there.
func (c *connection) follow(additions Additions) {
	c.channel.places = places{current: c.place.hostPort, works: true, spares: hostPorts(additions.Get(TagPlaces))}
	c.channel.spread = additions.spread()
	c.followAddress(moveTo(additions))
	c.noteWelcome()
}

// moveTo returns the new address that a frame names, or "".
func moveTo(additions Additions) string {
	if named := hostPorts(additions.Get(TagMoveTo)); len(named) > 0 {
		return named[0]
	}
	return ""
}

// followAddress is called with the lock held. It keeps the address that has answered, to fall back on if the inbox is moving to another.
func (c *connection) followAddress(to string) {
	state, reached := &c.channel.state, c.place.hostPort
	hostPort, former := state.Inbox.HostPort, state.Former
	if reached == state.Inbox.HostPort || reached == state.Former {
		state.Inbox.HostPort, state.Former = reached, ""
	}
	if to != "" && to != state.Inbox.HostPort {
		state.Inbox.HostPort, state.Former = to, state.Inbox.HostPort
	}
	if hostPort != state.Inbox.HostPort || former != state.Former {
		state.moves++
	}
	c.channel.shareInbox()
}

// noteSpares is called with the lock held. It takes the inbox's word that its processes have changed.
func (ch *channel) noteSpares(additions Additions) {
	if spares := hostPorts(additions.Get(TagPlaces)); len(spares) > 0 {
		ch.places.spares = spares
	}
}

// hostPorts returns the first few that are well formed.
func hostPorts(list []byte) (valid []string) {
	for hostPort := range strings.FieldsSeq(strings.ToLower(string(list))) {
		if len(valid) < MaxSpares && CheckHostPort(hostPort) == nil {
			valid = append(valid, hostPort)
		}
	}
	return valid
}

// AwaitMove waits until the stream knows its inbox by another key or place than known does.
func (ch *channel) AwaitMove(ctx context.Context, known State) error {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.await(ctx, func() bool { return ch.state.Inbox != known.Inbox || ch.state.Former != known.Former })
}

// shareInbox is called with the lock held. It gives a transfer and its stream whichever is the newer of their addresses.
func (ch *channel) shareInbox() {
	if parent := ch.parent; parent != nil {
		parent.mu.Lock()
		defer parent.mu.Unlock()
		ch.state.learnInbox(&parent.state)
		parent.state.learnInbox(&ch.state)
		parent.skippedKeys, ch.skippedKeys = append(parent.skippedKeys, ch.skippedKeys...), nil
		parent.announce()
	}
}
