//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lanternpost/bench/audit/internal/record"
)

// Where things listen. The lab itself is 10.0.0.1.
const (
	Destination   = "10.0.0.1:7000"
	ProxyAddress  = "127.0.0.1:9050"
	AuthorityPort = ":9030"
	APIPort       = ":7401"
	inboxPort     = ":7400"
	Epoch         = 5 * time.Second
)

// layout lists each role's hosts by their bandwidth in Mbit/s, where they have one.
var layout = []struct {
	role   Role
	subnet int
	mbit   []int
}{
	{Authority, 1, []int{100, 100, 100, 100}},
	{Entry, 2, []int{30, 25, 20}},
	{Middle, 5, []int{30, 20, 15, 10, 8, 5, 3, 2}},
	{Exit, 6, []int{20, 15, 12}},
	{Inbox, 4, make([]int, 2)},
	{Source, 3, make([]int, 3)},
	{Proxy, 7, make([]int, 2)},
}

// secret matches the address of a client or a destination.
var secret = regexp.MustCompile(`10\.0\.[347]\.\d|` + regexp.QuoteMeta(Destination))

// Network is the hosts on one bridge.
type Network struct {
	Hosts   []*Host
	File    string            // network.toml
	Inboxes map[string]string // addresses by host
	program string
	dir     string
}

// Build writes every host's folder. The caller must have network, mount and process namespaces of its own.
func Build(program, dir string, log record.Log) (*Network, error) {
	n := &Network{File: filepath.Join(dir, "network.toml"), Inboxes: map[string]string{}, program: program, dir: dir}
	err := errors.Join(syscall.Mount("none", "/run", "tmpfs", 0, ""), syscall.Mount("proc", "/proc", "proc", 0, ""), ip(`link set lo up
		link add lan type bridge
		link set lan address 02:00:00:00:00:01 up
		addr add 10.0.0.1/16 dev lan`))
	if err != nil {
		return nil, err
	}
	for _, group := range layout {
		for i, mbit := range group.mbit {
			name := fmt.Sprint(group.role, i)
			h := &Host{Name: name, IP: fmt.Sprintf("10.0.%d.%d", group.subnet, i+1), Dir: filepath.Join(dir, name), Role: group.role, Mbit: mbit, Log: log.For(name)}
			h.Disk, h.KeepsDisk = filepath.Join(h.Dir, "state"), h.Role == Inbox && i == 0
			n.Hosts = append(n.Hosts, h)
			err := errors.Join(os.MkdirAll(h.Disk, 0o700), ip(`netns add %[1]s
				link add to-%[1]s type veth peer eth0 netns %[1]s
				link set to-%[1]s master lan up
				-n %[1]s addr add %[2]s/16 dev eth0
				-n %[1]s link set eth0 up
				-n %[1]s link set lo up`, name, h.IP))
			if err != nil {
				return nil, err
			}
		}
	}
	if err := n.found(); err != nil {
		return nil, err
	}
	for _, h := range n.Hosts {
		if err := n.install(h); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// With returns the hosts that have one of the roles.
func (n *Network) With(roles ...Role) (hosts []*Host) {
	for _, role := range roles {
		for _, h := range n.Hosts {
			if h.Role == role {
				hosts = append(hosts, h)
			}
		}
	}
	return hosts
}

func (h *Host) rate() string { return fmt.Sprint(h.Mbit, "Mbit/s") }

func (n *Network) found() error {
	found := []string{
		n.program, "authority", "found", "--dir", n.dir, "--private-network", "--shared-subnets", "--epoch", Epoch.String(),
		"--relays", strconv.Itoa(len(n.With(Entry, Middle, Exit))), "--destination", Destination,
	}
	for _, h := range n.With(Inbox) {
		found = append(found, "--destination", h.IP+inboxPort)
	}
	for _, h := range n.With(Authority) {
		_, err := run(n.program, "authority", "init", "--dir", h.Dir, "--address", h.IP+AuthorityPort, "--peer-address", h.IP+":9031", "--bandwidth", h.rate())
		if err != nil {
			return err
		}
		found = append(found, filepath.Join(h.Dir, "member.toml"))
	}
	if _, err := run(found...); err != nil {
		return err
	}
	return prepend(filepath.Join(n.dir, "charter.toml"), `probe_interval = "20s"`, `probe_length = "500ms"`)
}

func prepend(path string, settings ...string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append([]byte(strings.Join(settings, "\n")+"\n"), text...), 0o600)
}

// install configures a host, and keeps a copy of its disk as new.
func (n *Network) install(h *Host) (err error) {
	var args []string
	joined := record.Event{Kind: record.Joined, Peer: h.IP, Text: string(h.Role)}
	switch h.Role {
	case Authority:
		args = []string{"authority", "run", "--config", filepath.Join(h.Dir, "authority.toml")}
		member, readErr := os.ReadFile(filepath.Join(h.Dir, "member.toml"))
		joined.Key = string(regexp.MustCompile(`[0-9a-f]{64}`).Find(member))
		err = errors.Join(readErr, os.Link(filepath.Join(n.dir, "charter.toml"), filepath.Join(h.Dir, "charter.toml")))
	case Entry, Middle, Exit:
		config := filepath.Join(h.Dir, "relay.toml")
		args = []string{"relay", "run", "-c", config}
		_, err = run(n.program, "relay", "init", "-c", config, "--network", n.File, "--bandwidth", h.rate(),
			fmt.Sprint("--entry=", h.Role == Entry), fmt.Sprint("--exit=", h.Role == Exit))
		err = errors.Join(err, prepend(config, `allow_private = ["10.0.0.0/16"]`, `drain = "2s"`))
	case Inbox:
		args = []string{"inbox", "--dir", h.Dir, "run"}
		n.Inboxes[h.Name], err = run(n.program, "inbox", "--dir", h.Dir, "init", "--address", h.IP+inboxPort, "--api", h.IP+APIPort)
		h.Disk = filepath.Join(h.Dir, "store")
	case Proxy:
		args = []string{"proxy", "--network", n.File, "--state-dir", h.Disk, "--listen", ProxyAddress, "--gateway"}
	}
	if err != nil {
		return err
	}
	h.Log.Add(joined)
	h.Command = func(int) []string { return append([]string{n.program, "--log-level", "debug"}, args...) }
	if h.Role == Inbox {
		return os.Mkdir(h.Disk+emptyDisk, 0o700)
	}
	return replace(h.Disk+emptyDisk, h.Disk)
}

// SearchLogs records each line of a relay's or a client's log that names a client or a destination.
func (n *Network) SearchLogs() error {
	for _, h := range n.With(Entry, Middle, Exit, Source, Proxy) {
		text, err := os.ReadFile(h.logPath())
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			if secret.MatchString(line) {
				h.Log.Add(record.Event{Kind: record.Logged, Text: strings.TrimSpace(line)})
			}
		}
	}
	return nil
}

// Sent returns the bytes that a host has put on the bridge, by the kernel's count.
func (h *Host) Sent() (bytes uint64, err error) {
	text, err := run("ip", "netns", "exec", h.Name, "cat", "/sys/class/net/eth0/statistics/tx_bytes")
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}
