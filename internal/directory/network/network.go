// Package network reads and writes the network file, which names a network's
// authorities. It is all that a relay or a client needs in order to join.
package network

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const fileVersion = 1

// Authority is an authority in text form.
type Authority struct {
	Key     string `toml:"key"`
	Address string `toml:"address"`
}

type file struct {
	Version     int         `toml:"version"`
	Authorities []Authority `toml:"authority"`
}

// Load reads and checks a network file.
func Load(path string) ([]consensus.Authority, error) {
	f := file{Version: fileVersion}
	err := config.Read(path, &f)
	if f.Version != fileVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, f.Version, fileVersion)
	}
	if err != nil {
		return nil, err
	}
	authorities, err := Parse(f.Authorities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authorities, nil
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

// Save writes a network file that anyone may read.
func Save(path string, authorities []consensus.Authority) error {
	text := fmt.Appendf(nil, "# The authorities of a Lanternpost network. Whoever can change this file\n"+
		"# chooses your relays, so get it from a source that you trust.\nversion = %d\n", fileVersion)
	for _, a := range authorities {
		text = fmt.Appendf(text, "\n[[authority]]\nkey = %q\naddress = %q\n", a.ID, a.Address)
	}
	return config.WriteAtomic(path, text, 0o644)
}
