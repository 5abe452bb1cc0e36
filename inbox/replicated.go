package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/machine"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/tcp"
)

const (
	// peersKeyFile is the key by which a replicated inbox's machines know each other.
	peersKeyFile = "peers.key"
	// peerFile is beside the replicas, and says whose they are.
	peerFile     = storeDir + "/peer"
	peerFileText = "peer %d of %d, with %d shards"
	// rostersFile has the latest roster that this machine knows of each shard whose seats have moved.
	rostersFile = storeDir + "/rosters"

	defaultPeerPort = "7402"
	// Init writes newShards. Settings that name no number keep the shardsPerPeer that they have always meant.
	newShards, shardsPerPeer = 24, 2
	// replicaDescriptors covers the links, and the connections that have yet to show that they are a peer's.
	replicaDescriptors = 512
)

// ShardOf returns the shard that holds a stream, from 1 to Status.Shards. [Inbox.ReplyAll] returns once every shard
// of its batch has answered, so a busy service makes a batch for each.
func ShardOf(stream StreamID, shards int) int { return store.DatabaseOf(stream, max(1, shards)) + 1 }

// withPeerPort completes a peer's HOST or HOST:PORT.
func withPeerPort(peer string) string {
	peer = strings.ToLower(strings.TrimSpace(peer))
	if _, _, err := net.SplitHostPort(peer); err == nil || peer == "" {
		return peer
	}
	return net.JoinHostPort(strings.Trim(peer, "[]"), defaultPeerPort)
}

// parsePeer reads HOST[:PORT][=ZONE].
func parsePeer(peer string) plan.Machine {
	address, zone, _ := strings.Cut(peer, "=")
	return plan.Machine{Address: withPeerPort(address), Zone: strings.ToLower(strings.TrimSpace(zone))}
}

func formatPeer(m plan.Machine) string { return strings.TrimSuffix(m.Address+"="+m.Zone, "=") }

// completePeers is the part of complete that is about replicas and shards.
func (c *Config) completePeers() error {
	c.Peers, c.Peer = slices.Clone(c.Peers), parsePeer(c.Peer).Address
	var addresses []string
	zoned := 0
	for i, peer := range c.Peers {
		m := parsePeer(peer)
		if message.CheckHostPort(m.Address) != nil {
			return fmt.Errorf("peers has %q: want HOST or HOST:PORT, and perhaps =ZONE", peer)
		} else if slices.Contains(addresses, m.Address) {
			return fmt.Errorf("peers has %q twice", peer)
		} else if m.Address == c.placeOf(m.Address) {
			return fmt.Errorf("peers has %q, whose port is the one for sources: leave it out, or give another", peer)
		} else if m.Zone != "" {
			zoned++
		}
		c.Peers[i], addresses = formatPeer(m), append(addresses, m.Address)
	}
	switch c.Shards = cmp.Or(c.Shards, min(shardsPerPeer*len(c.Peers), store.MaxShards)); {
	case c.isReplicated() && (len(c.Peers) < 3 || len(c.Peers) > plan.MaxMachines):
		return fmt.Errorf("peers takes from 3 to %d machines, since two must outvote a third", plan.MaxMachines)
	case c.Shards < 0 || c.Shards > store.MaxShards:
		return fmt.Errorf("shards = %d: want 1 to %d", c.Shards, store.MaxShards)
	case zoned > 0 && zoned < len(c.Peers):
		return errors.New("peers gives only some machines a zone: give each one, or none")
	case c.isReplicated():
		if _, err := plan.First(c.founders(), c.Shards); err != nil {
			return fmt.Errorf("peers: %w", err)
		}
	}
	return nil
}

func (c Config) founders() (machines []plan.Machine) {
	for _, peer := range c.Peers {
		machines = append(machines, parsePeer(peer))
	}
	return machines
}

// firstMap is the map that completed settings give.
func (c Config) firstMap() plan.Map {
	first, _ := plan.First(c.founders(), c.Shards) // completePeers has checked it
	return first
}

func (c Config) isReplicated() bool { return len(c.Peers) > 0 }

// isAlone reports whether no other process can serve the inbox.
func (c Config) isAlone() bool { return !c.isReplicated() }

// placeOf returns where exits reach the machine that has an address among the peers, unless it is told otherwise.
func (c Config) placeOf(peer string) string {
	host, _, _ := net.SplitHostPort(peer)
	_, port, _ := net.SplitHostPort(c.Listen)
	return net.JoinHostPort(host, port)
}

func (c Config) addressOfPeer(place int) string { return c.placeOf(parsePeer(c.Peers[place]).Address) }

const peersTemplate = `
# The machines with which the store began, as they reach each other. Change them
# only with ` + "`lanternpost inbox peer`" + `. The number of shards cannot change.
peers = %s
shards = %d
`

const healTemplate = `
# A copy that makes no progress for this long is made anew on another machine.
heal_after = %q
`

// foundPeers makes the peers' key, and returns their lines for inbox.toml.
func (c Config) foundPeers() ([]byte, error) {
	err := keys.Generate().Save(filepath.Join(c.Dir, peersKeyFile))
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return fmt.Appendf(nil, peersTemplate+healTemplate, quote(c.Peers), c.Shards, c.healAfter()), err
}

func (c Config) peersKey() (*keys.Identity, error) {
	return keys.Load(filepath.Join(c.Dir, peersKeyFile))
}

// peerLine is the text of peerFile.
func (c Config) peerLine(number int) string {
	line := fmt.Sprintf(peerFileText, number+1, len(c.Peers), c.Shards)
	for _, m := range c.founders() {
		line = strings.TrimSuffix(line+" "+m.Zone, " ")
	}
	return line
}

func (c Config) keepPeer(number int) error { return c.keepLine(peerFile, c.peerLine(number)) }

// possiblePeers returns the numbers in a map that this process may have, by its settings and its disk.
func (c Config) possiblePeers(m plan.Map) (numbers []int, _ error) {
	text, err := c.readWord(peerFile)
	var own, peers, shards int
	_, unread := fmt.Sscanf(text, peerFileText, &own, &peers, &shards)
	switch isFirst := m.Version == 1; {
	case err != nil:
		return nil, err
	case !exists(c.Dir, peerFile):
	case unread != nil || own < 1:
		return nil, fmt.Errorf("%s is damaged", filepath.Join(c.Dir, peerFile))
	case shards != c.Shards || isFirst && peers != len(c.Peers):
		return nil, fmt.Errorf("the store was made for %d peers and %d shards: mend %s, and use `lanternpost inbox peer` to add or remove a machine", peers, shards, ConfigFile)
	case isFirst && text != c.peerLine(own-1):
		return nil, fmt.Errorf("the store was made with other zones: mend peers in %s, and use `lanternpost inbox peer zone` to change one", ConfigFile)
	case own > len(m.Machines):
		return nil, fmt.Errorf("this machine joined the inbox later, so it needs a copy of %s from another", mapFile)
	}
	for number, machine := range m.Machines {
		if (own == number+1 || own == 0 && machine.State != plan.Removed) && (c.Peer == "" || c.Peer == machine.Address) {
			numbers = append(numbers, number)
		}
	}
	if _, found := m.Find(c.Peer); numbers == nil && !found {
		return nil, fmt.Errorf("peer = %q: want one of peers", c.Peer)
	} else if numbers == nil {
		return nil, fmt.Errorf("the store holds the replicas of peer %d, which is not %s", own, c.Peer)
	}
	return numbers, nil
}

// listenAddressOfPeer returns where this machine listens if it is that one. Many hosts files give a machine's own name
// a loopback or a private address, which its peers do not call, so the machine then listens on every interface.
func (c Config) listenAddressOfPeer(ctx context.Context, m plan.Map, number int, lookUp lookUpFunc) string {
	found := map[string][]netip.Addr{}
	leadsTo := func(peer plan.Machine, wanted func(netip.Addr) bool) bool {
		host, _, _ := net.SplitHostPort(peer.Address)
		if _, asked := found[host]; !asked {
			found[host], _ = lookUp(ctx, "ip", host) // a name that fails is not in the hosts file
		}
		return slices.ContainsFunc(found[host], wanted)
	}
	isElsewhere := func(peer plan.Machine) bool { return !leadsTo(peer, netip.Addr.IsLoopback) }
	isPrivateHere := func(a netip.Addr) bool { return a.IsPrivate() && hasAddress(netip.AddrPortFrom(a, 1)) }
	own := m.Machines[number]
	othersArePublic := func() bool {
		return !slices.ContainsFunc(m.Machines, func(peer plan.Machine) bool {
			return peer.Address != own.Address && peer.State != plan.Removed && !leadsTo(peer, network.Public)
		})
	}
	host, port, _ := net.SplitHostPort(own.Address)
	isName := host != "localhost" && net.ParseIP(host) == nil
	if c.Peer != "" || isName && (!isElsewhere(own) && slices.ContainsFunc(m.Machines, isElsewhere) || leadsTo(own, isPrivateHere) && othersArePublic()) {
		return ":" + port
	}
	return own.Address
}

// listenAsPeer finds out which machine this process is: the first whose address it has, and can listen at.
func (c Config) listenAsPeer(ctx context.Context, m plan.Map) (number int, _ net.Listener, _ error) {
	numbers, err := c.possiblePeers(m)
	if err != nil {
		return 0, nil, err
	}
	for _, number := range numbers {
		listener, failure := listenAt(ctx, c.listenAddressOfPeer(ctx, m, number, tcp.LookUp))
		if failure == nil && len(numbers) > 1 && !hasAddress(listener.Addr().(*net.TCPAddr).AddrPort()) {
			failure = errors.Join(fmt.Errorf("%v is not this machine's", listener.Addr()), listener.Close())
		}
		if err = errors.Join(err, failure); failure == nil {
			return number, listener, nil
		}
	}
	switch own := m.Machines[numbers[0]]; {
	case own.State == plan.Removed:
		return 0, nil, replica.ErrRemoved
	case c.Peer != "":
		return 0, nil, fmt.Errorf("the peer %s cannot listen at its port, so see whether it runs already or another program has that: %w", c.Peer, err)
	case errors.As(err, new(*net.DNSError)) && !errors.Is(err, syscall.EADDRINUSE):
		return 0, nil, fmt.Errorf("%w; if it is behind NAT, say which peer it is with --peer: %w", errNoName, err)
	case len(numbers) == 1 && m.Version > 1 && !errors.Is(err, syscall.EADDRINUSE):
		return 0, nil, fmt.Errorf("this folder's store belongs to the peer %s, which is not this machine's address; if that has changed, "+
			"run `lanternpost inbox peer address` on another machine, and copy that one's %s here: %w", own.Address, mapFile, err)
	case len(numbers) == 1:
		return 0, nil, fmt.Errorf("this folder's store belongs to the peer %s, which runs already or is another machine; to make another peer, copy the folder without %s/: %w", own.Address, storeDir, err)
	case errors.Is(err, syscall.EADDRINUSE):
		return 0, nil, fmt.Errorf("this machine's port for peers is taken, by a peer that runs already or by another program: %w", err)
	}
	return 0, nil, fmt.Errorf("this machine can listen at no peer's address; if it is behind NAT, say which peer it is with --peer: %w", err)
}

// errNoName is one that Run waits out, since a name may resolve only some time after a boot.
var errNoName = errors.New("this machine cannot listen for its peers until its name resolves")

// tokenDir returns a peer's folder in memory, by which a process that restarts knows that its disk is current. Only Linux has one.
func (c Config) tokenDir(key *keys.Identity, place int) (string, error) {
	if c.withoutTokens || runtime.GOOS != "linux" {
		return "", nil
	}
	name := crypt.Secret(key.Ed25519().Seed()).Derive("lanternpost token folder 1")
	return proof.MemoryDir(fmt.Sprintf("lanternpost-%x-%d", name[:8], place+1))
}

func (c Config) holdsNoReplica() bool {
	for shard := range c.embeddedStores() {
		if exists(c.shardDir(shard), embedded.ReplicaFolder) {
			return false
		}
	}
	return true
}

// startReplicas starts this machine's, and completes the settings that depend on which machine that is.
func (c *Config) startReplicas(ctx context.Context) (engine, error) {
	var none engine
	key, err := c.peersKey()
	if err != nil {
		return none, fmt.Errorf("copy %s from another of the inbox's machines: %w", peersKeyFile, err)
	}
	restore, err := c.lastRestore()
	if err != nil {
		return none, err
	}
	chart, err := c.settleChart(restore)
	if err != nil {
		return none, err
	}
	self, first, err := c.listenAsPeer(ctx, chart.Map)
	if err != nil {
		return none, err
	}
	listener, hasRun := newPeerListener(first), exists(c.Dir, peerFile)
	tokens, err := c.tokenDir(key, self)
	if err == nil {
		err = c.keepPeer(self)
	}
	if err != nil {
		return none, errors.Join(err, listener.Close())
	}
	c.OwnAddress = cmp.Or(c.OwnAddress, c.placeOf(chart.Machines[self].Address))

	own := replica.Config{Self: self, Identity: key, Listener: listener, Deafness: listener.trouble, Claimed: c.Peer != "", Files: vfs.Default, Logger: c.Logger}
	own.Chart, own.KeepChart, own.Contacts, own.Place = chart, c.keepChart, c.contacts(chart.Map), c.OwnAddress
	own.Dir, own.Rosters, own.TokenDir = c.shardDir, filepath.Join(c.Dir, rostersFile), tokens
	own.Memory, own.LogMemory, own.Tables, own.Reserve = c.budget().store, c.budget().logs, c.tables, int64(c.Reserve)
	own.Settings, own.HealAfter = c.settings(), time.Duration(c.healAfter())
	own.Name, own.NameKey = store.Name, store.NameKey()
	own.BeginsEmpty, own.Restore, own.SharedKey, own.Replaced = c.beginsEmpty, restore, c.peersKey, c.chartsAside()
	c.Logger.Info("this machine is one of the inbox's peers", "peer", self+1, "of", len(chart.Members()))
	if own.Contacts != nil {
		c.Logger.Warn("peers has an address that is not one of the inbox's machines, which only `lanternpost inbox peer` changes")
	}
	counts := c.openCounts(c.holdsNoReplica())
	own.Counts, own.Published, own.Rebooted = counts, c.published(chart.Map, self), hasRun && counts.forgotten
	host, replicas, err := machine.Start(own)
	if err != nil {
		return none, errors.Join(err, counts.close())
	}
	replicas.Busy = new(threads.Load).Share
	settled := *c
	go listener.follow(func(ctx context.Context) string {
		return settled.listenAddressOfPeer(ctx, host.Map(), self, tcp.LookUp)
	})
	return engine{host: host, replicas: replicas, counts: counts}, nil
}
