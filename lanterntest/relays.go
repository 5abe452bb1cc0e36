package lanterntest

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"sync/atomic"

	"lanternpost/internal/base/config"
	"lanternpost/internal/relay"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/transport/udp"
)

const entries, exits = 2, 2

func (n *Network) startRelay(index int, options Options) {
	cfg := relayd.Defaults()
	cfg.Network, cfg.StateDir = n.NetworkFile, filepath.Join(n.dir, fmt.Sprint("relay", index))
	cfg.Listen, cfg.Metrics, cfg.Drain, cfg.Bandwidth = anyPort, "", 0, config.Rate(options.Mbit)*1e6
	cfg.Entry, cfg.Exit = index < entries, index >= entries && index < entries+exits
	cfg.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128")}
	hooks := relayd.Hooks{Logger: options.Logger.With("relay", index)}
	if !cfg.Entry && !cfg.Exit {
		m := new(middle)
		n.middles = append(n.middles, m)
		cfg.Bandwidth, hooks.Started = cfg.Bandwidth/2, m.relay.Store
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
