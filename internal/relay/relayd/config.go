package relayd

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/quota"
)

// Config is a relay's configuration file. docs/relay.md explains each key.
type Config struct {
	Network  string `toml:"network"`
	StateDir string `toml:"state_dir"`

	Listen   string `toml:"listen"`
	Address  string `toml:"address,omitempty"`
	Address6 string `toml:"address6,omitempty"`

	Bandwidth config.Rate `toml:"bandwidth"`
	Memory    config.Size `toml:"memory,omitzero"`

	Entry        bool           `toml:"entry"`
	Exit         bool           `toml:"exit"`
	AllowPrivate []netip.Prefix `toml:"allow_private,omitempty"`
	FamilyKey    string         `toml:"family_key,omitempty"`

	Drain   config.Duration `toml:"drain"`
	Metrics string          `toml:"metrics"`
	Quota   quota.Rule      `toml:"quota"`
}

// reloadable are the keys that a running relay can change.
var reloadable = []string{"address", "address6", "bandwidth", "family_key", "drain", "quota"}

const (
	minBandwidth = 300e3 // the authorities list nothing much slower
	maxBandwidth = 100e9
	minMemory    = 32 << 20
	// maxDrain is what the systemd unit's stop timeout allows for.
	maxDrain = config.Duration(10 * time.Minute)
)

// Defaults lacks only Bandwidth. A file must say that its relay is an exit, though `relay init` writes that by default.
func Defaults() Config {
	return Config{
		Network: "network.toml", StateDir: "state", Listen: ":8443", Entry: true,
		Drain: config.Duration(30 * time.Second), Metrics: "127.0.0.1:0",
		Quota: quota.Rule{ResetDay: 1, Count: "sum"},
	}
}

// Load reads and validates a configuration file, whose paths count from its folder.
func Load(path string) (Config, error) {
	cfg := Defaults()
	if err := config.ReadSettings(path, &cfg, "metrics"); err != nil {
		return Config{}, err
	}
	if err := cfg.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range []*string{&cfg.Network, &cfg.StateDir, &cfg.FamilyKey} {
		*name = config.Resolve(path, *name)
	}
	return cfg, nil
}

// IdentityPath is the one file to back up.
func IdentityPath(cfg Config) string { return cfg.statePath("identity.key") }

func (cfg Config) statePath(name string) string { return filepath.Join(cfg.StateDir, name) }

// validate reports every problem that shows without looking at the machine.
func (cfg Config) validate() error {
	var problems []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	require(cfg.Network != "", "network: name the network file")
	require(cfg.StateDir != "", "state_dir: name a folder")
	_, err := parseListen(cfg.Listen)
	require(err == nil, `listen: %q is not ":port" or "IP:port"`, cfg.Listen)
	if cfg.Address != "" {
		host, port, err := network.SplitAddress(cfg.Address)
		ip, _ := netip.ParseAddr(host)
		require(err == nil && host != "" && port != 0 && !ip.IsUnspecified(),
			`address: %q is not a "host:port" that others can reach`, cfg.Address)
	}
	if cfg.Address6 != "" {
		addr, err := netip.ParseAddrPort(cfg.Address6)
		require(err == nil && addr.Addr().Unmap().Is6() && !addr.Addr().IsUnspecified() && addr.Port() != 0,
			`address6: %q is not like "[2001:db8::1]:8443"`, cfg.Address6)
		require(strings.HasPrefix(cfg.Listen, ":") || strings.HasPrefix(cfg.Listen, "[::]:"),
			`address6: needs listen = ":port", which serves both IPv4 and IPv6`)
	}
	require(cfg.Bandwidth != 0, `bandwidth: required, such as "20 Mbit/s"`)
	require(cfg.Bandwidth == 0 || cfg.Bandwidth >= minBandwidth && cfg.Bandwidth <= maxBandwidth,
		"bandwidth: %v is not between %v and %v", cfg.Bandwidth, config.Rate(minBandwidth), config.Rate(maxBandwidth))
	require(cfg.Memory == 0 || cfg.Memory >= minMemory, "memory: %v is under %v", cfg.Memory, config.Size(minMemory))
	require(cfg.Drain <= maxDrain, "drain: %v is over %v", cfg.Drain, maxDrain)
	require(!slices.Contains(cfg.AllowPrivate, netip.Prefix{}), `allow_private: an item is empty; want ones like "10.0.0.5/32"`)
	metrics, err := netip.ParseAddrPort(cfg.Metrics)
	require(cfg.Metrics == "" || err == nil && metrics.Addr().IsLoopback(),
		`metrics: %q is not a loopback address such as "127.0.0.1:9035"; live counters would help an observer`, cfg.Metrics)
	return errors.Join(append(problems, cfg.Quota.Check())...)
}

// parseListen gives ":port" an invalid IP, which means every interface.
func parseListen(listen string) (netip.AddrPort, error) {
	host, port, err := network.SplitAddress(listen)
	if err != nil || host == "" {
		return netip.AddrPortFrom(netip.Addr{}, port), err
	}
	return netip.ParseAddrPort(listen)
}

// checkReload names the changes that only a restart can make.
func (cfg Config) checkReload(next Config) error {
	var fixed []string
	for field, value := range reflect.ValueOf(cfg).Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		nextValue := reflect.ValueOf(next).FieldByIndex(field.Index)
		if !slices.Contains(reloadable, key) && fmt.Sprint(value) != fmt.Sprint(nextValue) {
			fixed = append(fixed, key)
		}
	}
	if len(fixed) > 0 {
		return fmt.Errorf("changing %s needs a restart", strings.Join(fixed, ", "))
	}
	return next.validate()
}
