package lanterntest

import (
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync/atomic"

	"lanternpost/internal/relay"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/transport/udp"
)

const (
	entries         = 2
	exits           = 2
	endBandwidth    = 60e6
	middleBandwidth = 30e6
)

func (n *Network) startRelay(index int, logger *slog.Logger) {
	cfg := relayd.Defaults()
	cfg.Network, cfg.StateDir = n.NetworkFile, filepath.Join(n.dir, fmt.Sprint("relay", index))
	cfg.Listen, cfg.Metrics, cfg.Drain, cfg.Bandwidth = anyPort, "", 0, endBandwidth
	cfg.Entry, cfg.Exit = index < entries, index >= entries && index < entries+exits
	cfg.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128")}
	hooks := relayd.Hooks{Logger: logger.With("relay", index)}
	if !cfg.Entry && !cfg.Exit {
		m := new(middle)
		n.middles = append(n.middles, m)
		cfg.Bandwidth, hooks.Started = middleBandwidth, m.relay.Store
		hooks.WrapSocket = func(socket udp.Socket) udp.Socket { return mutedSocket{socket, &m.cut} }
	}
	n.run(func() error {
		if _, err := relayd.LoadOrCreateKey(relayd.IdentityPath(cfg)); err != nil {
			return err
		}
		return relayd.Run(n.ctx, cfg, hooks)
	})
}

type middle struct {
	relay atomic.Pointer[relay.Relay]
	cut   atomic.Bool
}

// CutMiddle silences the middle relay that has the most circuits, until restore
// is called. Connections and streams should carry on, a little later.
func (n *Network) CutMiddle() (restore func()) {
	busiest, most := new(middle), -1
	for _, m := range n.middles {
		if circuits := m.relay.Load().Stats().MiddleLegs; circuits > most && !m.cut.Load() {
			busiest, most = m, circuits
		}
	}
	busiest.cut.Store(true)
	return func() { busiest.cut.Store(false) }
}

type mutedSocket struct {
	udp.Socket
	muted *atomic.Bool
}

func (s mutedSocket) Write(batch []udp.Datagram) {
	if !s.muted.Load() {
		s.Socket.Write(batch)
	}
}
