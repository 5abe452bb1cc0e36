package engine

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"lanternpost/internal/base/keys"
)

const peerBytesPerSecond = 100 << 20

// node is the running reactor and its connections. A nil node is a stopped one.
type node struct {
	members   []Peer // whom it admits and dials
	transport *p2p.MultiplexTransport
	peers     *p2p.Switch
	reactor   *reactor
	prevotes  prevoteWait
	events    *types.EventBus
	cancel    context.CancelFunc
	inner     string         // the loopback address behind the gate
	workers   sync.WaitGroup // the gate and the dialers
	started   time.Time
	met       atomic.Bool // some peer has connected
	done      chan struct{}
	failed    chan error
}

type notifier chan struct{}

func (n notifier) TxsAvailable() <-chan struct{} { return n }

func (l *Log) nodeKey() *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.PrivKey(l.cfg.Identity.Ed25519())}
}

func (l *Log) startNode() (*node, error) {
	state, err := l.replica.states.Load()
	if err != nil {
		return nil, err
	}
	key := l.nodeKey()
	signer, err := l.signer()
	if err != nil {
		return nil, err
	}
	if err := l.checkRoom(); err != nil {
		return nil, err
	}
	port, err := net.Listen("tcp", l.cfg.Listen)
	if err != nil {
		return nil, err
	}
	wal, err := l.openWAL(state.LastBlockHeight)
	if err != nil {
		return nil, errors.Join(err, port.Close())
	}
	if state.LastBlockHeight == 0 {
		if wal.found, err = reseat(wal.found, state.Validators); err != nil {
			return nil, errors.Join(err, port.Close(), wal.Stop())
		}
	}
	n := &node{members: l.peers(), started: time.Now(), events: types.NewEventBus(), done: make(chan struct{}), failed: make(chan error, 1)}
	logger := cometLogger{l.cfg.Logger, n.failed, func() { l.noteSignedTwice(l.cfg.Identity.ID()) }}
	if err := n.listen(l, key); err != nil {
		return nil, errors.Join(err, port.Close(), wal.Stop())
	}

	machine := cmtconsensus.NewState(l.timing(), state, l.replica.executor, l.replica, notifier(l.available), conflicts{l, n.members})
	wal.install(machine)
	machine.SetLogger(logger)
	machine.SetPrivValidator(signer)
	n.reactor = &reactor{Reactor: cmtconsensus.NewReactor(machine, false), machine: machine}
	n.reactor.SetLogger(logger)
	n.reactor.SetEventBus(n.events)
	n.peers.AddReactor("consensus", n.reactor)
	settling := l.settling()
	l.mu.Lock()
	if l.proposal != nil || settling { // before the start, or it could be told twice and make an empty block
		signal(l.available)
	}
	l.mu.Unlock()
	if err := errors.Join(n.events.Start(), n.peers.Start()); err != nil {
		_ = wal.Stop() // unless the machine has
		return nil, errors.Join(err, port.Close(), n.transport.Close(), n.events.Stop())
	}
	l.machine.Store(machine)
	go func() {
		machine.Wait()
		close(n.done)
	}()

	var ctx context.Context
	ctx, n.cancel = context.WithCancel(context.Background())
	n.workers.Go(func() { serveGate(ctx, port, l.cfg.Identity.ID(), n.members, n.inner) })
	for _, peer := range n.members {
		if nodeID(peer.ID) > key.ID() && peer.PeerAddress != "" { // one of each pair dials
			n.workers.Go(func() { n.keepConnected(ctx, l.cfg, peer) })
		}
	}
	return n, nil
}

func (l *Log) timing() *cmtconfig.ConsensusConfig {
	c, timeout := cmtconfig.DefaultConsensusConfig(), l.cfg.Timeout
	c.CreateEmptyBlocks = false
	c.TimeoutPropose, c.TimeoutProposeDelta = timeout, timeout
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = timeout/8, timeout/4
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = timeout/8, timeout/4
	c.TimeoutCommit = 0
	c.PeerGossipSleepDuration = min(timeout/32, 50*time.Millisecond)
	c.PeerQueryMaj23SleepDuration = timeout
	return c
}

func (n *node) listen(l *Log, key *p2p.NodeKey) error {
	cfg, settings := l.cfg, cmtconfig.DefaultP2PConfig()
	settings.AllowDuplicateIP = true // every peer is dialled through loopback
	settings.SendRate, settings.RecvRate = peerBytesPerSecond, peerBytesPerSecond
	settings.FlushThrottleTimeout, settings.MaxPacketMsgPayloadSize = time.Millisecond, 32<<10
	connection := p2p.MConnConfig(settings)
	connection.PingInterval, connection.PongTimeout = 10*time.Second, 8*time.Second
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   key.ID(), ListenAddr: cfg.Listen, Network: cfg.Name, Moniker: "authority",
		Channels: []byte{cmtconsensus.StateChannel, cmtconsensus.DataChannel, cmtconsensus.VoteChannel, cmtconsensus.VoteSetBitsChannel},
	}
	n.transport = p2p.NewMultiplexTransport(info, *key, connection)
	n.peers = p2p.NewSwitch(settings, n.transport, p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, peer p2p.Peer) error {
		if !slices.ContainsFunc(n.members, func(member Peer) bool { return nodeID(member.ID) == peer.ID() }) {
			return errors.New("not a member")
		}
		n.met.Store(true)
		l.met.Store(peer.ID(), true)
		return nil
	}))
	n.peers.SetLogger(cometLogger{Logger: cfg.Logger})
	n.peers.SetAddrBook(noAddressBook{})
	n.peers.SetNodeInfo(info)
	n.peers.SetNodeKey(key)
	// CometBFT would not tell which port it was given, so a free one is found for it.
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	n.inner = free.Addr().String()
	return errors.Join(free.Close(), n.transport.Listen(*p2p.NewNetAddress(key.ID(), free.Addr())))
}

// keepConnected takes the place of CometBFT's own redialling, which waits 5 s
// and then for hours, and resolves a name only once.
func (n *node) keepConnected(ctx context.Context, cfg Config, peer Peer) {
	for lost := time.Now(); ctx.Err() == nil; {
		if err := n.connect(ctx, cfg, peer); err == nil {
			lost = time.Now()
		} else {
			cfg.Logger.Debug("no connection to an authority", "authority", peer.ID, "error", err)
		}
		select {
		case <-time.After(min(time.Second, 25*time.Millisecond+time.Since(lost)/16)):
		case <-ctx.Done():
		}
	}
}

// connect returns when the connection ends. CometBFT takes no dialer, so it
// dials a loopback port that leads to the connection.
func (n *node) connect(ctx context.Context, cfg Config, peer Peer) error {
	dialing, cancel := context.WithTimeout(ctx, 7*time.Second) // a look-up alone takes five while the first resolver is down
	defer cancel()
	remote, err := cfg.Dial(dialing, "tcp", peer.PeerAddress)
	if err != nil {
		return err
	}
	defer remote.Close()
	defer context.AfterFunc(ctx, func() { remote.Close() })()
	if !knock(remote, cfg.Identity, peer.ID) {
		return errors.New("no challenge came from its peer port")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if local, err := listener.Accept(); err == nil {
			splice(local, remote)
		}
	}()
	if err := n.peers.DialPeerWithAddress(p2p.NewNetAddress(nodeID(peer.ID), listener.Addr())); err != nil {
		return err
	}
	<-ended
	return nil
}

func (n *node) stop() {
	if n == nil {
		return
	}
	n.cancel()
	n.workers.Wait()
	_ = n.transport.Close()
	_ = n.peers.Stop()
	<-n.done
	_ = n.events.Stop()
}

// failures tells why the reactor cannot go on.
func (n *node) failures() <-chan error {
	if n == nil {
		return nil
	}
	return n.failed
}

func nodeID(id keys.ID) p2p.ID { return p2p.PubKeyToID(publicKey(id)) }

// noAddressBook stands where CometBFT's switch assumes one: it crashes without, when a
// member greets itself. Another member can cause that, by joining two connections to it.
type noAddressBook struct{}

func (noAddressBook) AddAddress(_, _ *p2p.NetAddress) error { return nil }
func (noAddressBook) AddPrivateIDs([]string)                {}
func (noAddressBook) AddOurAddress(*p2p.NetAddress)         {}
func (noAddressBook) OurAddress(*p2p.NetAddress) bool       { return false }
func (noAddressBook) MarkGood(p2p.ID)                       {}
func (noAddressBook) RemoveAddress(*p2p.NetAddress)         {}
func (noAddressBook) HasAddress(*p2p.NetAddress) bool       { return false }
func (noAddressBook) Save()                                 {}
