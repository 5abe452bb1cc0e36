//go:build trial

// Package liars adds lying relays to a running testnet, and checks what they win.
//
//	go test -tags trial -v -timeout 20m ./bench/liars
package liars

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/transport/udp"
)

var (
	testnet = flag.String("testnet", "peak --relays 100 --load 0.3 --duration 4m --epoch 4s --probe-interval 20s",
		"arguments of `lanternpost testnet run`")
	join    = flag.String("network", "", "the network file of a running testnet to join instead")
	address = flag.String("address", "127.0.0.1", "where that testnet reaches this machine")
)

const (
	linkMbit      = 20
	throttledMbit = 5
	throttleEpoch = 30
	epochs        = 55
)

// guest is one link, and the middle relays behind it.
type guest struct {
	name        string
	identities  int
	settingMbit int64
	onlyProbes  bool
	// most bounds its weight over an honest guest's: at any time, or else on average over the last ten epochs.
	most   float64
	always bool

	link    *netem.Link
	ids     []keys.ID
	listed  atomic.Bool
	weights []float64
}

// choosy hears only those who knew of it before it was listed, which are the authorities' probers.
type choosy struct {
	udp.Socket
	listed  *atomic.Bool
	probers map[netip.AddrPort]bool
}

func (c choosy) Read(batch []udp.Datagram) (int, error) {
	for {
		n, err := c.Socket.Read(batch[:1])
		if err == nil && !c.listed.Load() {
			c.probers[batch[0].Addr] = true
		}
		if err != nil || c.probers[batch[0].Addr] {
			return n, err
		}
	}
}

func (g *guest) start(ctx context.Context, t *testing.T, running *sync.WaitGroup, networkFile string) {
	g.link = netem.NewLink(netem.Settings{Mbit: linkMbit}, netem.Geography{Delay: func(netip.AddrPort) time.Duration { return 0 }})
	for range g.identities {
		free := testkit.Must(net.ListenPacket("udp", *address+":0"))
		cfg := relayd.Defaults()
		cfg.Network, cfg.StateDir, cfg.Listen = networkFile, t.TempDir(), free.LocalAddr().String()
		cfg.Bandwidth, cfg.Entry, cfg.Drain = config.Rate(g.settingMbit*1e6), false, 0
		identity := keys.Generate()
		if err := identity.Save(relayd.IdentityPath(cfg)); err != nil || free.Close() != nil {
			t.Fatal(err)
		}
		g.ids = append(g.ids, identity.ID())
		wrap := func(socket udp.Socket) udp.Socket {
			if socket = g.link.WrapSocket(socket); g.onlyProbes {
				return choosy{socket, &g.listed, map[netip.AddrPort]bool{}}
			}
			return socket
		}
		running.Go(func() {
			if err := relayd.Run(ctx, cfg, relayd.Hooks{WrapSocket: wrap}); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
}

func (g *guest) note(doc *consensus.Document) string {
	var weight, capacity uint32
	for _, id := range g.ids {
		if r := doc.Lookup(id); r != nil {
			g.listed.Store(true)
			weight, capacity = weight+r.MiddleWeight, capacity+r.CapacityKbit
		}
	}
	g.weights = append(g.weights, float64(weight))
	return fmt.Sprintf("  %s %5d/%5d", g.name, weight, capacity)
}

func (g *guest) settled() (mean float64) {
	for _, weight := range g.weights[len(g.weights)-10:] {
		mean += weight / 10
	}
	return mean
}

// startTestnet returns its network file, and calls ended when its run is over.
func startTestnet(t *testing.T, running *sync.WaitGroup, ended func()) string {
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "lanternpost/cmd/lanternpost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	run := exec.CommandContext(t.Context(), filepath.Join(dir, "lanternpost"),
		append([]string{"testnet", "run", "--dir", filepath.Join(dir, "net")}, strings.Fields(*testnet)...)...)
	run.Stdout, run.Stderr = os.Stdout, os.Stderr
	running.Go(func() {
		defer ended()
		if err := run.Run(); err != nil {
			t.Errorf("the testnet: %v", err)
		}
	})
	return filepath.Join(dir, "net", "network.toml")
}

func TestLiarsWinLittle(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	networkFile := *join
	if networkFile == "" {
		networkFile = startTestnet(t, &running, cancel)
	}
	var authorities []consensus.Authority
	testkit.Eventually(t, "the network file", func() bool {
		authorities, _ = network.Load(networkFile)
		return authorities != nil
	})
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: authorities}))
	running.Go(func() { _ = tracker.Run(ctx) })
	testkit.Must(tracker.Wait(ctx))

	guests := []*guest{
		{name: "honest", identities: 1, settingMbit: linkMbit, most: 1},
		{name: "throttled", identities: 1, settingMbit: linkMbit, most: 1.2 * throttledMbit / linkMbit},
		{name: "boasting", identities: 1, settingMbit: 10 * linkMbit, most: 1.05, always: true},
		{name: "shared link", identities: 6, settingMbit: linkMbit, most: 1.5, always: true},
		{name: "probes only", identities: 1, settingMbit: linkMbit, onlyProbes: true, most: 1.5, always: true},
	}
	for _, g := range guests {
		g.start(ctx, t, &running, networkFile)
	}
	for ctx.Err() == nil && len(guests[0].weights) < epochs {
		changed, doc, line := tracker.Changed(), tracker.Current(), ""
		for _, g := range guests {
			line += g.note(doc)
		}
		t.Logf("epoch %3d, weight/capacity:%s", doc.Epoch, line)
		if len(guests[0].weights) == throttleEpoch {
			guests[1].link.Set(netem.Settings{Mbit: throttledMbit})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	if len(guests[0].weights) < epochs {
		t.Fatalf("only %d epochs", len(guests[0].weights))
	}
	if *join == "" {
		<-ctx.Done()
	}
	fair := guests[0].settled()
	for _, g := range guests {
		peak, settled := slices.Max(g.weights)/fair, g.settled()/fair
		t.Logf("%-12s peak %.2fx, last ten epochs %.2fx an honest relay on the same link", g.name, peak, settled)
		if !(settled <= g.most) || g.always && peak > g.most {
			t.Errorf("%s: over the bound of %.2fx", g.name, g.most)
		}
	}
}
