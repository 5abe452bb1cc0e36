package lanternpost

import (
	"context"
	"log/slog"
	"net"

	"lanternpost/internal/directory/network"
	"lanternpost/internal/rig"
)

// Authority is one of the servers that sign a network's consensus.
type Authority struct {
	Key     string // its public key, in hexadecimal
	Address string // host:port
}

// Config describes a Client. Only Authorities is required.
type Config struct {
	Authorities []Authority

	// StateDir is a folder in which the client keeps the consensus and its choice
	// of entry. If it is empty, nothing touches the disk, but every start draws a
	// new entry, and each draw is one more chance to meet a hostile one.
	StateDir string

	// Logger gets no addresses, paths or payloads. The default is silent.
	Logger *slog.Logger

	// Dial opens the client's own TCP connections: to authorities, and to its
	// entry where UDP is blocked. The default is a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	hooks rig.Hooks
}

func init() { rig.Of = func(cfg any) *rig.Hooks { return &cfg.(*Config).hooks } }

// LoadConfig reads the authorities from a network file.
func LoadConfig(path string) (Config, error) {
	authorities, err := network.Load(path)
	var cfg Config
	for _, a := range authorities {
		cfg.Authorities = append(cfg.Authorities, Authority{Key: a.ID.String(), Address: a.Address})
	}
	return cfg, err
}
