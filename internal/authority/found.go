package authority

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/network"
)

// Seat describes a new authority.
type Seat struct {
	Dir      string
	Identity *keys.Identity // nil makes a new one
	// Address and PeerAddress are host:port, as others reach the authority.
	Address, PeerAddress string
	// Listen and PeerListen default to the address if it is a loopback one, and
	// otherwise to its port on every interface.
	Listen, PeerListen, ProbeListen string
	Bandwidth                       config.Rate // default 1 Gbit/s
}

const configTemplate = `# A Lanternpost directory authority. Paths count from this file's folder.
key = %q
charter = %q
state_dir = %q

# HTTP, open to everyone.
listen = %q
# TCP, open to the other authorities.
peer_listen = %q
# The UDP address that drills are called from. Empty means any port.
probe_listen = %q
# The UDP address that test circuits come from. Entries cannot tell them from
# users' circuits if it is on an address that nobody knows as this authority's.
# circuit_listen = "192.0.2.7:0"

# The most that its calls to relays may use at once, each way, IP headers included.
bandwidth = %q
`

// Init writes a new authority's key, its configuration and the member file that
// its operator hands to the others. It replaces nothing, and keeps a key that has been restored.
func Init(seat Seat) (Member, error) {
	cfg := Defaults()
	cfg.Listen = cmp.Or(seat.Listen, listenFor(seat.Address))
	cfg.PeerListen = cmp.Or(seat.PeerListen, listenFor(seat.PeerAddress))
	cfg.ProbeListen, cfg.Bandwidth = seat.ProbeListen, cmp.Or(seat.Bandwidth, 1e9)
	if err := cmp.Or(checkAddress("address", seat.Address), checkAddress("peer address", seat.PeerAddress), cfg.validate()); err != nil {
		return Member{}, err
	}
	if _, err := os.Stat(filepath.Join(seat.Dir, ConfigFile)); err == nil {
		return Member{}, fmt.Errorf("%s: %w", filepath.Join(seat.Dir, ConfigFile), fs.ErrExist)
	}
	identity, err := keys.Load(filepath.Join(seat.Dir, keyFile))
	if seat.Identity != nil || errors.Is(err, fs.ErrNotExist) {
		identity = cmp.Or(seat.Identity, keys.Generate())
		if err = identity.Save(filepath.Join(seat.Dir, keyFile)); err == nil {
			err = noteUnusedKey(seat.Dir, identity.ID())
		}
	}
	if err != nil {
		return Member{}, err
	}
	member := Member{Key: identity.ID(), Address: seat.Address, PeerAddress: seat.PeerAddress}
	bandwidth, _ := cfg.Bandwidth.MarshalText()
	text := fmt.Appendf(nil, configTemplate, cfg.Key, cfg.Charter, cfg.StateDir, cfg.Listen, cfg.PeerListen, cfg.ProbeListen, bandwidth)
	return member, errors.Join(
		config.WriteNew(filepath.Join(seat.Dir, ConfigFile), text, 0o644),
		config.Write(filepath.Join(seat.Dir, MemberFile), member))
}

func listenFor(address string) string {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return "0.0.0.0:" + port
}

// NewCharter returns a new network's charter. The same input gives the same charter.
func NewCharter(members []Member, rules Rules, probing Probing) (Charter, error) {
	rules.Destinations = hostPorts(rules.Destinations)
	digest := sha256.New()
	for _, member := range members {
		digest.Write(member.Key[:])
	}
	charter := Charter{
		Version: charterVersion, Name: fmt.Sprintf("lanternpost-%.8x", digest.Sum(nil)),
		Rules: rules, Probing: probing, Members: members,
	}
	return charter, errors.Join(charter.validate(), charter.checkHosts())
}

// Warnings returns what is likely to leave the network without relays or paths, and what to do.
func (c Charter) Warnings() (list []string) {
	for _, member := range c.Members {
		if network.IsPrivate(member.Address) && !c.PrivateNetwork {
			list = append(list, "authority "+member.Address+" is at a private address, but relays at such addresses are refused; set private_network (--private-network)")
			break
		}
	}
	if c.LacksWitnesses() {
		list = append(list, c.noWitnesses())
	}
	if c.PrivateNetwork && !c.SharedSubnets {
		list = append(list, "a path needs relays in three different /16 subnets, which a private network seldom has; set shared_subnets (--shared-subnets)")
	}
	for _, destination := range c.Destinations {
		if network.IsPrivate(destination) {
			list = append(list, "destination "+destination+" is a private address, which an exit reaches only with allow_private (relay init --allow-private)")
		}
	}
	if err := c.checkHosts(); err != nil {
		list = append(list, err.Error())
	}
	if len(plainDestinations(c.Destinations)) == 0 {
		list = append(list, "no destination is a plain host:port, so nothing can test that relays carry circuits")
	}
	if c.FoundingRelays < 3 {
		list = append(list, "the first consensus may come before most relays, and the rest must grow into their weight; raise founding_relays (--relays)")
	}
	return list
}

// Save writes the charter into dir, with the network file of a network that it founds.
func (c Charter) Save(dir string) error {
	if err := c.validate(); err != nil {
		return err
	}
	file := network.File{Authorities: c.Authorities()} // any that is there is of another network, or of other members
	return errors.Join(config.Write(filepath.Join(dir, CharterFile), c), file.Save(filepath.Join(dir, NetworkFile)))
}

func lockCharter(ctx context.Context, path string) (unlock func(), err error) {
	if err := config.MakeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return config.Lock(ctx, path, "change")
}

// ChangeCharter keeps other commands off the charter in dir while change runs, and then saves what change
// returns. old is nil if there is no charter, and only then is the network file written: a changed charter is not in force yet.
func ChangeCharter(ctx context.Context, dir string, change func(old *Charter) (Charter, error)) error {
	path := filepath.Join(dir, CharterFile)
	unlock, err := lockCharter(ctx, path)
	if err != nil {
		return err
	}
	defer unlock()
	var old *Charter
	if held, err := LoadCharter(path); err == nil {
		old = &held
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	charter, err := change(old)
	if err != nil {
		return err
	}
	if old == nil {
		return charter.Save(dir)
	}
	if err := charter.validate(); err != nil {
		return err
	}
	text, err := config.Encode(charter)
	if err != nil {
		return err
	}
	return config.Rewrite(path, text)
}

// Found writes the folders of all of a new network's authorities, each ready for
// Load(ConfigFile). Seats with identities give the same network on any machine.
func Found(seats []Seat, rules Rules, probing Probing) (Charter, error) {
	members := make([]Member, len(seats))
	for i, seat := range seats {
		var err error
		members[i], err = Init(seat)
		if err != nil {
			return Charter{}, err
		}
	}
	charter, err := NewCharter(members, rules, probing)
	for _, seat := range seats {
		if err == nil {
			err = charter.Save(seat.Dir)
		}
	}
	return charter, err
}
