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

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/machine"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/message"
)

const (
	// peersKeyFile is the key by which a replicated inbox's machines know each other.
	peersKeyFile = "peers.key"
	// peerFile is beside the replicas, and says whose they are.
	peerFile     = storeDir + "/peer"
	peerFileText = "peer %d of %d, with %d shards"

	defaultPeerPort = "7402"
	// Init writes newShards. Settings that name no number keep the shardsPerPeer that they have always meant.
	newShards, shardsPerPeer = 24, 2
	// replicaDescriptors covers the logs, and the connections that have yet to show that they are a peer's.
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
	case c.Peer != "" && !slices.Contains(addresses, c.Peer):
		return fmt.Errorf("peer = %q: want one of peers", c.Peer)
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
# The machines that hold the replicas, as they reach each other. An address may
# change, but not their number or order, nor the number of shards.
peers = %s
shards = %d
`

// foundPeers makes the peers' key, and returns their lines for inbox.toml.
func (c Config) foundPeers() ([]byte, error) {
	err := keys.Generate().Save(filepath.Join(c.Dir, peersKeyFile))
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return fmt.Appendf(nil, peersTemplate, quote(c.Peers), c.Shards), err
}

func (c Config) peersKey() (*keys.Identity, error) {
	return keys.Load(filepath.Join(c.Dir, peersKeyFile))
}

// possiblePeers returns the places in the list that this process may have, by its settings and its disk.
func (c Config) possiblePeers() (places []int, _ error) {
	path := filepath.Join(c.Dir, peerFile)
	var own, peers, shards int
	if text, err := config.ReadText(path); errors.Is(err, fs.ErrNotExist) {
		peers, shards = len(c.Peers), c.Shards
	} else if _, unread := fmt.Sscanf(text, peerFileText, &own, &peers, &shards); err != nil || unread != nil {
		return nil, cmp.Or(err, fmt.Errorf("%s is damaged", path))
	}
	if peers != len(c.Peers) || shards != c.Shards {
		return nil, fmt.Errorf("the store was made for %d peers and %d shards, and those numbers cannot change: mend %s", peers, shards, ConfigFile)
	}
	for place, peer := range c.Peers {
		if (own == 0 || own == place+1) && (c.Peer == "" || c.Peer == parsePeer(peer).Address) {
			places = append(places, place)
		}
	}
	if places == nil {
		return nil, fmt.Errorf("the store holds the replicas of peer %d, which is not %s", own, c.Peer)
	}
	return places, nil
}

func (c Config) keepPeer(place int) error {
	return c.keepLine(peerFile, fmt.Sprintf(peerFileText, place+1, len(c.Peers), c.Shards))
}

// listenAddressOfPeer returns where this machine listens if it is that peer. Many hosts files give a machine's own name
// a loopback address, which peers on other machines cannot reach, so the machine then listens on every interface.
func (c Config) listenAddressOfPeer(ctx context.Context, place int, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)) string {
	isElsewhere := func(peer string) bool {
		host, _, _ := net.SplitHostPort(parsePeer(peer).Address)
		found, _ := lookUp(ctx, "ip", host) // a name that fails is not in the hosts file
		return !slices.ContainsFunc(found, netip.Addr.IsLoopback)
	}
	address := parsePeer(c.Peers[place]).Address
	host, port, _ := net.SplitHostPort(address)
	isName := host != "localhost" && net.ParseIP(host) == nil
	if c.Peer != "" || isName && !isElsewhere(c.Peers[place]) && slices.ContainsFunc(c.Peers, isElsewhere) {
		return ":" + port
	}
	return address
}

// listenAsPeer finds out which peer this process is: the first at whose address it can listen.
func (c Config) listenAsPeer(ctx context.Context) (place int, _ net.Listener, _ error) {
	places, err := c.possiblePeers()
	if err != nil {
		return 0, nil, err
	}
	for _, place := range places {
		listener, failure := new(net.ListenConfig).Listen(ctx, "tcp", c.listenAddressOfPeer(ctx, place, net.DefaultResolver.LookupNetIP))
		if err = errors.Join(err, failure); failure == nil {
			return place, listener, nil
		}
	}
	switch {
	case c.Peer != "":
		return 0, nil, fmt.Errorf("the peer %s cannot listen at its port, so see whether it runs already or another program has that: %w", c.Peer, err)
	case len(places) == 1:
		return 0, nil, fmt.Errorf("this folder's store belongs to the peer %s, which runs already or is another machine; to make another peer, copy the folder without %s/: %w", c.Peers[places[0]], storeDir, err)
	case errors.Is(err, syscall.EADDRINUSE):
		return 0, nil, fmt.Errorf("this machine's port for peers is taken, by a peer that runs already or by another program: %w", err)
	}
	return 0, nil, fmt.Errorf("this machine can listen at no peer's address; if it is behind NAT, say which peer it is with --peer: %w", err)
}

// tokenDir returns a peer's folder in memory, by which a process that restarts knows that its disk is current. Only Linux has one.
func (c Config) tokenDir(key *keys.Identity, place int) (string, error) {
	if c.withoutTokens || runtime.GOOS != "linux" {
		return "", nil
	}
	name := crypt.Secret(key.Ed25519().Seed()).Derive("lanternpost token folder 1")
	return proof.MemoryDir(fmt.Sprintf("lanternpost-%x-%d", name[:8], place+1))
}

// startReplicas starts this machine's, and completes the settings that depend on which machine that is.
func (c *Config) startReplicas(ctx context.Context) (engine, error) {
	var none engine
	key, err := c.peersKey()
	if err != nil {
		return none, fmt.Errorf("copy %s from another of the inbox's machines: %w", peersKeyFile, err)
	} else if err := c.setOutgrownAside(); err != nil {
		return none, err
	} else if err := c.prepareStoreDir(); err != nil {
		return none, err
	}
	restore, err := c.lastRestore()
	if err != nil {
		return none, err
	}
	self, listener, err := c.listenAsPeer(ctx)
	if err != nil {
		return none, err
	}
	tokens, err := c.tokenDir(key, self)
	if err == nil {
		err = c.keepPeer(self)
	}
	var limits *agreedLimits
	if err == nil {
		limits, err = c.loadAgreedLimits(self)
	}
	if err != nil {
		return none, errors.Join(err, listener.Close())
	}
	c.OwnAddress = cmp.Or(c.OwnAddress, c.addressOfPeer(self))

	own := replica.Config{Self: self, Identity: key, Listener: listener, Claimed: c.Peer != "", Files: vfs.Default, Logger: c.Logger, TokenDir: tokens}
	own.Place = c.OwnAddress
	own.Memory, own.Reserve = c.budget().store/int64(c.embeddedStores()), int64(c.Reserve)
	own.Settings, own.OnSettings = c.settings(), limits.hear
	own.LogMemory = c.budget().logs / int64(c.embeddedStores())
	for _, peer := range c.Peers {
		own.Machines = append(own.Machines, replica.Machine{Address: parsePeer(peer).Address, Key: key.ID()})
	}
	own.Name, own.NameKey = store.Name, store.NameKey()
	own.BeginsEmpty, own.Restore, own.SharedKey = c.beginsEmpty, restore, c.peersKey
	for shard, places := range c.firstMap().Seats {
		own.Groups = append(own.Groups, replica.Placement{Machines: places, Dir: c.shardDir(shard)})
	}
	c.Logger.Info("this machine is one of the inbox's peers", "peer", self+1, "of", len(c.Peers))
	host, replicas, err := machine.Start(own)
	return engine{host: host, replicas: replicas, limits: limits}, err
}
