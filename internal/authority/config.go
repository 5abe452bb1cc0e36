package authority

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/drill"
)

// The files in an authority's folder.
const (
	ConfigFile  = "authority.toml"
	CharterFile = "charter.toml"
	NetworkFile = "network.toml"
	MemberFile  = "member.toml"
	keyFile     = "identity.key"
)

// Config is one operator's settings.
type Config struct {
	Key      string `toml:"key"`     // the private key's file
	Charter  string `toml:"charter"` // the file that all authorities share
	StateDir string `toml:"state_dir"`

	Listen      string `toml:"listen"`       // HTTP, for everyone
	PeerListen  string `toml:"peer_listen"`  // TCP, for the other authorities
	ProbeListen string `toml:"probe_listen"` // UDP; empty means any port
	// CircuitListen is the UDP address that service probes come from. Empty means any port of ProbeListen's address.
	CircuitListen string `toml:"circuit_listen,omitempty"`

	// Bandwidth is the most that calls to relays may use at once, each way.
	Bandwidth config.Rate `toml:"bandwidth"`

	dir string // of the file that it was loaded from
}

// Charter is what a network's authorities have settled among themselves. A change
// to its members' keys or its Rules takes effect once a quorum of the members in force runs with it.
type Charter struct {
	Version int `toml:"version"`
	// Name tells this network's ballots from another's. It never changes.
	Name string `toml:"name"`
	Rules
	Probing
	Members []Member `toml:"member"`
}

// Rules are the settings that shape the consensus.
type Rules struct {
	Epoch        config.Duration `toml:"epoch"`
	Destinations []string        `toml:"destinations"`
	// PrivateNetwork admits relays at private and loopback addresses.
	PrivateNetwork bool `toml:"private_network"`
	// SharedSubnets lets a path cross one /16 twice.
	SharedSubnets bool `toml:"shared_subnets"`
	// Witnesses are the relays whose counts the authorities trust in drills. Only a private test network is founded without any.
	Witnesses []keys.ID `toml:"witnesses,omitempty"`
	// TestNetwork lets a private network be founded without witnesses, so any of its hosts can take most of the weight.
	// That saves naming them, so set it only where nobody relies on the network. See journal/accounts.md.
	TestNetwork bool `toml:"test_network,omitempty"`
}

// Probing paces the measuring, and must be the same at every authority. Zero means the default.
type Probing struct {
	// FoundingRelays is how many measured relays the first consensus waits for,
	// until FoundingLimit has passed since the authority started.
	FoundingRelays int             `toml:"founding_relays"`
	FoundingLimit  config.Duration `toml:"founding_limit,omitzero"`
	ProbeLength    config.Duration `toml:"probe_length,omitzero"`
	// ProbeInterval is the least time between drills, of which there is never more than one an epoch. It also paces the service probes.
	ProbeInterval config.Duration `toml:"probe_interval,omitzero"`
}

// Member is one authority, as the others reach it.
type Member struct {
	Key         keys.ID `toml:"key"`
	Address     string  `toml:"address"`
	PeerAddress string  `toml:"peer_address"`
}

const (
	charterVersion = 1
	minEpoch       = time.Second
	maxEpoch       = 24 * time.Hour
	maxNameLength  = 50
	minBandwidth   = 1e6
)

// Defaults returns the settings that a configuration file may leave out.
func Defaults() Config {
	return Config{Key: keyFile, Charter: CharterFile, StateDir: "state"}
}

// Load reads a configuration file. Its paths count from the file's folder.
func Load(path string) (Config, error) {
	cfg := Defaults()
	cfg.dir = config.Resolve(path, ".")
	if err := config.ReadSettings(path, &cfg, "probe_listen", "circuit_listen"); err != nil {
		return cfg, err
	}
	for _, name := range []*string{&cfg.Key, &cfg.Charter, &cfg.StateDir} {
		*name = config.Resolve(path, *name)
	}
	if err := cfg.validate(); err != nil {
		return cfg, fmt.Errorf("%s: %w", path, err)
	}
	return cfg, nil
}

func (c Config) validate() error {
	problems := []error{checkListen("listen", c.Listen), checkListen("peer_listen", c.PeerListen)}
	if c.ProbeListen != "" {
		problems = append(problems, checkListen("probe_listen", c.ProbeListen))
	}
	if c.CircuitListen != "" {
		problems = append(problems, checkListen("circuit_listen", c.CircuitListen))
	}
	if c.Listen == c.PeerListen && c.Listen != "" {
		problems = append(problems, errors.New("listen and peer_listen need a port each"))
	}
	if c.Bandwidth < minBandwidth {
		problems = append(problems, errors.New(`bandwidth: want at least 1 Mbit/s, written like "1 Gbit/s"`))
	}
	if c.StateDir == "" {
		problems = append(problems, errors.New("state_dir: want a folder"))
	}
	return errors.Join(problems...)
}

// Open reads the key and the charter that the configuration names, and checks that they fit.
func (c Config) Open() (*keys.Identity, Charter, error) {
	if err := c.validate(); err != nil {
		return nil, Charter{}, err
	}
	identity, err := keys.Load(c.Key)
	if err != nil {
		return nil, Charter{}, err
	}
	charter, err := LoadCharter(c.Charter)
	if err != nil || slices.Contains(charter.memberKeys(), identity.ID()) {
		return identity, charter, err
	}
	// One that is leaving runs with the charter that leaves it out, and so votes for it.
	book, err := c.readMemberBook()
	if _, was := findMember(book.Members, identity.ID()); err == nil && !was {
		err = fmt.Errorf("%s does not list this authority's key, %s", c.Charter, identity.ID())
	}
	return identity, charter, err
}

func (c Config) logDir() string { return filepath.Join(c.StateDir, "log") }

// lockState keeps a second process off the folder, whatever ports that one is given.
func (c Config) lockState() (unlock func(), err error) {
	if err := config.MakeDir(c.StateDir); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	unlock, err = config.Lock(ctx, c.logDir(), "run")
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("another authority is running from %s", c.StateDir)
	}
	return unlock, err
}

// LoadCharter reads and checks a charter file.
func LoadCharter(path string) (Charter, error) {
	var charter Charter
	if err := config.Read(path, &charter); err != nil {
		return charter, err
	}
	charter.Destinations = hostPorts(charter.Destinations)
	if err := charter.validate(); err != nil {
		return charter, fmt.Errorf("%s: %w", filepath.Clean(path), err)
	}
	return charter, nil
}

func (c Charter) validate() error {
	if c.Version != charterVersion {
		return fmt.Errorf("version: this program reads version %d, not %d", charterVersion, c.Version)
	}
	var problems []error
	fail := func(format string, args ...any) { problems = append(problems, fmt.Errorf(format, args...)) }
	if c.Name == "" || len(c.Name) > maxNameLength {
		fail("name: want 1 to %d bytes", maxNameLength)
	}
	if c.FoundingRelays < 0 || c.FoundingRelays > consensus.MaxRelays {
		fail("founding_relays: want 0 to %d", consensus.MaxRelays)
	}
	if epoch := time.Duration(c.Epoch); epoch < minEpoch || epoch > maxEpoch {
		fail("epoch: want %v to %v", minEpoch, maxEpoch)
	}
	if len(c.Witnesses) > MaxWitnesses {
		fail("witnesses: want at most %d", MaxWitnesses)
	}
	if length := c.probeLength(); length < drill.MinLength || length > drill.MaxLength {
		fail("probe_length: want %v to %v", drill.MinLength, drill.MaxLength)
	}
	if len(c.Destinations) == 0 || len(c.Destinations) > consensus.MaxDestinations {
		fail("destinations: want 1 to %d host:port pairs that exits may reach", consensus.MaxDestinations)
	}
	for _, destination := range c.Destinations {
		if consensus.CheckDestination(destination) != nil {
			fail("destinations: %q is not host:port", destination)
		}
	}
	if len(c.Members) == 0 || len(c.Members) > consensus.MaxAuthorities {
		fail("member: want 1 to %d authorities, not %d", consensus.MaxAuthorities, len(c.Members))
	}
	for i, member := range c.Members {
		problems = append(problems, checkAddress("address", member.Address), checkAddress("peer_address", member.PeerAddress))
		if member.Key == (keys.ID{}) {
			fail("member %d has no key", i+1)
		} else if slices.Index(c.memberKeys(), member.Key) != i {
			fail("member %s is listed twice", member.Key)
		}
	}
	return errors.Join(problems...)
}

// Authorities returns what relays and clients need to know of the members.
func (c Charter) Authorities() []consensus.Authority {
	list := make([]consensus.Authority, len(c.Members))
	for i, member := range c.Members {
		list[i] = consensus.Authority{ID: member.Key, Address: member.Address}
	}
	return list
}

func (c Charter) memberKeys() []keys.ID {
	list := make([]keys.ID, len(c.Members))
	for i, member := range c.Members {
		list[i] = member.Key
	}
	return list
}

func (c Charter) terms() ledger.Terms {
	return ledger.Terms{
		Members: c.memberKeys(), Epoch: time.Duration(c.Epoch), Destinations: c.Destinations,
		PrivateNetwork: c.PrivateNetwork, SharedSubnets: c.SharedSubnets, Witnesses: c.Witnesses,
	}
}

// timeout is how long the authorities wait for one that is silent, at each stage.
func (c Charter) timeout() time.Duration {
	return min(max(directory.Lead(time.Duration(c.Epoch))/8, 250*time.Millisecond), 5*time.Second)
}

func (c Charter) probeLength() time.Duration { return orDefault(c.ProbeLength, time.Second) }

// notice is the time from a drill's call to its start, in which every link for it opens. It grows
// with the relays to call. Where drills are seldom it is longer, which spreads the handshakes thinner.
func (c Charter) notice(relays int, founding bool) time.Duration {
	notice := max(time.Duration(relays)*time.Millisecond, 1500*time.Millisecond)
	if !founding {
		notice = max(notice, c.probeInterval()/240)
	}
	return min(notice, drill.MaxNotice/2)
}

func (c Charter) foundingLimit() time.Duration { return orDefault(c.FoundingLimit, 30*time.Minute) }

func (c Charter) probeInterval() time.Duration {
	return orDefault(c.ProbeInterval, max(time.Duration(c.Epoch), time.Minute))
}

func orDefault(set config.Duration, fallback time.Duration) time.Duration {
	if set == 0 {
		return fallback
	}
	return time.Duration(set)
}

func checkListen(name, address string) error {
	if _, err := netip.ParseAddrPort(address); err != nil {
		return fmt.Errorf(`%s: %q is not an IP address and a port, such as "0.0.0.0:9030"`, name, address)
	}
	return nil
}

func checkAddress(name, address string) error {
	if host, port, err := network.SplitAddress(address); err != nil || host == "" || port == 0 || len(address) > consensus.MaxAddressLength {
		return fmt.Errorf(`%s: %q is not a host and a port, such as "one.example.org:9030"`, name, address)
	}
	return nil
}
