// Package network reads and writes the network file, which names a network's
// authorities and some entries to start from. It is all that a relay or a client
// needs in order to join.
package network

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	// Version 2 adds entries, and version 3 the epoch. Later versions may only add keys, which
	// this program passes over. In a file of a version that it knows, an unknown key is a mistake.
	oldestVersion, newestVersion = 1, 3

	maxEntries = 256
)

// Authority is an authority in text form.
type Authority struct {
	Key     string `toml:"key"`
	Address string `toml:"address"`
}

// Entry is a starting entry in text form.
type Entry struct {
	Key      string `toml:"key"`
	Address  string `toml:"address"`
	Address6 string `toml:"address6"`
}

// File is what a network file says. Of an entry it has the identity and the addresses.
type File struct {
	Authorities []consensus.Authority
	// Epoch is one in which those were the authorities, or 0 for the network's founders.
	Epoch   uint64
	Entries []consensus.Relay
}

// Read reads and checks a network file.
func Read(path string) (File, error) {
	text := struct {
		Version     int         `toml:"version"`
		Epoch       uint64      `toml:"epoch"`
		Authorities []Authority `toml:"authority"`
		Entries     []Entry     `toml:"entry"`
	}{Version: oldestVersion}
	err := config.Read(path, &text)
	if text.Version < oldestVersion {
		return File{}, fmt.Errorf("%s has version %d, and the first is %d", path, text.Version, oldestVersion)
	}
	if text.Version > newestVersion {
		err = readLater(path, &text)
	}
	if err != nil {
		return File{}, err
	}
	f := File{Epoch: text.Epoch}
	if f.Authorities, err = Parse(text.Authorities); err == nil {
		f.Entries, err = ParseEntries(text.Entries)
	}
	if err != nil {
		return File{}, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// readLater reads the keys that this program knows from a later program's file.
func readLater(path string, into any) error {
	text, err := config.ReadText(path)
	if err == nil {
		_, err = toml.Decode(text, into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Load is Read for those who need only the authorities.
func Load(path string) ([]consensus.Authority, error) {
	f, err := Read(path)
	return f.Authorities, err
}

// Parse checks a list of authorities.
func Parse(list []Authority) ([]consensus.Authority, error) {
	if len(list) == 0 || len(list) > consensus.MaxAuthorities {
		return nil, fmt.Errorf("%d authorities are listed, and a network has 1 to %d", len(list), consensus.MaxAuthorities)
	}
	authorities, seen := make([]consensus.Authority, len(list)), map[keys.ID]bool{}
	for i, a := range list {
		id, err := keys.ParseID(a.Key)
		if err != nil {
			return nil, fmt.Errorf("authority %d: %w", i+1, err)
		}
		if seen[id] {
			return nil, fmt.Errorf("authority %d has the same key as an earlier one", i+1)
		}
		address := strings.TrimSpace(a.Address)
		if host, _, err := SplitAddress(address); err != nil || host == "" {
			return nil, fmt.Errorf("authority %d: address %q is not host:port", i+1, a.Address)
		}
		seen[id], authorities[i] = true, consensus.Authority{ID: id, Address: address}
	}
	return authorities, nil
}

// SplitAddress is net.SplitHostPort for a numeric port.
func SplitAddress(address string) (host string, port uint16, err error) {
	host, portText, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil {
		return "", 0, fmt.Errorf("%q is not host:port", address)
	}
	return host, uint16(number), nil
}

// IsPrivate reports whether the host of a host:port is a loopback or private address.
func IsPrivate(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || ip.IsPrivate() || strings.EqualFold(host, "localhost")
}

// ParseEntries checks a list of starting entries. They have no names, since a
// look-up would tell a resolver who uses the network.
func ParseEntries(list []Entry) ([]consensus.Relay, error) {
	if len(list) > maxEntries {
		return nil, fmt.Errorf("%d entries are listed, and the limit is %d", len(list), maxEntries)
	}
	var entries []consensus.Relay
	seen := map[keys.ID]bool{}
	for i, text := range list {
		entry, err := parseEntry(text)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", i+1, err)
		}
		if seen[entry.ID] {
			return nil, fmt.Errorf("entry %d has the same key as an earlier one", i+1)
		}
		seen[entry.ID], entries = true, append(entries, entry)
	}
	return entries, nil
}

func parseEntry(text Entry) (entry consensus.Relay, err error) {
	if entry.ID, err = keys.ParseID(text.Key); err != nil {
		return entry, err
	}
	if entry.Addr, err = parseAddress(text.Address); err != nil || text.Address6 == "" {
		return entry, err
	}
	if entry.Addr6, err = parseAddress(text.Address6); err == nil && !entry.Addr6.Addr().Is6() {
		err = fmt.Errorf("address6 %q is not an IPv6 address", text.Address6)
	}
	return entry, err
}

func parseAddress(text string) (netip.AddrPort, error) {
	addr, err := netip.ParseAddrPort(strings.TrimSpace(text))
	if err != nil || addr.Port() == 0 || addr.Addr().IsUnspecified() || addr.Addr().Zone() != "" {
		return netip.AddrPort{}, fmt.Errorf(`address %q is not like "192.0.2.1:8443" or "[2001:db8::1]:8443"`, text)
	}
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()), nil
}

// EntryText is the inverse of ParseEntries, for one entry.
func EntryText(entry consensus.Relay) Entry {
	text := Entry{Key: entry.ID.String(), Address: entry.Addr.String()}
	if entry.Addr6.IsValid() {
		text.Address6 = entry.Addr6.String()
	}
	return text
}

// Save writes a network file that anyone may read.
func (f File) Save(path string) error {
	// A program that reads only version 2 can reach none of today's entries, and would blame its connection.
	// This way it names the version. Without entries it asks an authority, whose answer does the same.
	version := oldestVersion
	if f.Epoch > 0 || len(f.Entries) > 0 {
		version = 3
	}
	text := fmt.Appendf(nil, "# The authorities of a Lanternpost network. Whoever can change this file\n"+
		"# chooses your relays, so get it from a source that you trust.\nversion = %d\n", version)
	if f.Epoch > 0 {
		text = fmt.Appendf(text, "# Changes of authorities after this epoch are followed, if a quorum signs them.\nepoch = %d\n", f.Epoch)
	}
	for _, a := range f.Authorities {
		text = fmt.Appendf(text, "\n[[authority]]\nkey = %q\naddress = %q\n", a.ID, a.Address)
	}
	if len(f.Entries) > 0 {
		text = append(text, "\n# Clients get their first consensus from these, and never contact an authority.\n"...)
	}
	for _, entry := range f.Entries {
		e := EntryText(entry)
		text = fmt.Appendf(text, "\n[[entry]]\nkey = %q\naddress = %q\n", e.Key, e.Address)
		if e.Address6 != "" {
			text = fmt.Appendf(text, "address6 = %q\n", e.Address6)
		}
	}
	return config.WriteAtomic(path, text, 0o644)
}
