package relayd_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

// world is a network for volunteers to join, and a client of it.
type world struct {
	networkFile string
	founders    []consensus.Relay
	tracker     *directory.Tracker
	user        *client.User
}

func newWorld(t *testing.T) world {
	w := world{networkFile: lanterntest.NewWith(t, lanterntest.Options{Epoch: 2 * time.Second}).NetworkFile}
	w.tracker = testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: testkit.Must(network.Load(w.networkFile))}))
	go func() { _ = w.tracker.Run(t.Context()) }()
	w.founders = testkit.Must(w.tracker.Wait(testkit.Context(t))).Relays
	circuits := client.New(client.Config{Socket: testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))), Directory: w.tracker})
	t.Cleanup(func() { circuits.Close() })
	w.user = testkit.Must(circuits.NewUser(""))
	return w
}

func TestVolunteers(t *testing.T) {
	w := newWorld(t)
	// These mostly wait for epochs, so they overlap however few the CPUs.
	var running sync.WaitGroup
	for name, test := range map[string]func(*testing.T, world){
		"status and metrics": testStatus, "unreachable": testUnreachable, "family": testFamily, "IPv6": testIPv6,
		"new address": testNewAddress, "drain and restart": testDrainAndRestart, "cap and quota": testCapAndQuota,
		"exit without allow_private": testExitWithoutAllowPrivate, "outdated network file": testOutdatedNetworkFile,
		"quota of what is received": testQuotaCountsWhatIsReceived, "the ends' metrics": testEndsShowNothingOfTheirUsers,
		"closing quota": testOpenCircuitsOutlastAClosingQuota,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { test(t, w) }) })
	}
	running.Wait()
}

// volunteer is a relay, by default a middle only.
type volunteer struct {
	world
	t      *testing.T
	cfg    relayd.Config
	id     keys.ID
	reload chan relayd.Config
	stop   context.CancelFunc
	wait   func() error
	// These are counted at the socket, with headers.
	sent, received atomic.Int64
}

func (w world) join(t *testing.T, change func(*relayd.Config)) *volunteer {
	v := &volunteer{world: w, t: t, cfg: relayd.Defaults(), reload: make(chan relayd.Config)}
	v.cfg.Network, v.cfg.StateDir, v.cfg.Listen = w.networkFile, t.TempDir(), testkit.ServerAddress()
	v.cfg.Bandwidth, v.cfg.Entry, v.cfg.Drain = 8e6, false, 0
	if change != nil {
		change(&v.cfg)
	}
	v.id = testkit.Must(relayd.LoadOrCreateKey(relayd.IdentityPath(v.cfg))).ID()
	v.start()
	return v
}

func (v *volunteer) start() {
	ctx, stop := context.WithCancel(v.t.Context())
	done, cfg := make(chan error, 1), v.cfg
	go func() {
		done <- relayd.Run(ctx, cfg, relayd.Hooks{
			Reload: v.reload, WrapSocket: func(s udp.Socket) udp.Socket { return countingSocket{s, &v.sent, &v.received} },
		})
	}()
	wait := sync.OnceValue(func() error { return <-done })
	v.stop, v.wait = stop, wait
	v.t.Cleanup(func() {
		if err := wait(); err != nil {
			v.t.Error(err)
		}
	})
}

type countingSocket struct {
	udp.Socket
	sent, received *atomic.Int64
}

func (s countingSocket) Read(batch []udp.Datagram) (int, error) {
	count, err := s.Socket.Read(batch)
	for _, d := range batch[:count] {
		s.received.Add(int64(len(d.Data)) + 28)
	}
	return count, err
}

func (s countingSocket) Write(batch []udp.Datagram) {
	for _, d := range batch {
		s.sent.Add(int64(len(d.Data)) + 28)
	}
	s.Socket.Write(batch)
}

func (v *volunteer) line() *consensus.Relay { return v.tracker.Current().Lookup(v.id) }

// listed waits until the relay's line has been in force for a whole epoch, so that every relay knows it.
func (v *volunteer) listed() consensus.Relay {
	v.t.Helper()
	testkit.Eventually(v.t, "a listing", func() bool { return v.line() != nil })
	v.waitEpochs(1)
	return *v.line()
}

func (v *volunteer) waitEpochs(n uint64) {
	epoch := v.tracker.Current().Epoch + n
	testkit.Eventually(v.t, "later epochs", func() bool { return v.tracker.Current().Epoch >= epoch })
}

func (v *volunteer) status() relayd.Status {
	status, _ := relayd.ReadStatus(v.t.Context(), v.cfg)
	return status
}

func (v *volunteer) explains(want string) {
	v.t.Helper()
	var report string
	defer func() {
		if v.t.Failed() {
			v.t.Log(report)
		}
	}()
	testkit.Eventually(v.t, "status to say "+want, func() bool {
		report, _ = relayd.Explain(v.t.Context(), v.cfg)
		return strings.Contains(report, want)
	})
}

// dial opens a circuit with one leg, through the volunteer.
func (v *volunteer) dial(handle func(*net.TCPConn)) *client.Conn {
	v.t.Helper()
	relays := map[consensus.Side]consensus.Relay{}
	for _, r := range append(slices.Clone(v.founders), *v.line()) {
		relays[r.Side] = r
	}
	p := path.Path{Entry: relays[consensus.Entry], Exit: relays[consensus.Exit], Legs: []path.Leg{{Middle: relays[consensus.MiddleOnly], Share: 1000}}}
	conn, err := v.user.DialPath(testkit.Context(v.t), p, testkit.Serve(v.t, handle))
	if err == nil {
		err = conn.Established(testkit.Context(v.t))
	}
	if err != nil {
		v.t.Fatal(err)
	}
	v.t.Cleanup(func() { conn.Abort() })
	return conn
}

func testStatus(t *testing.T, w world) {
	v := w.join(t, nil)
	v.explains("held by     the growth limit")
	v.listed()
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)
	if err := relayd.Run(t.Context(), v.cfg, relayd.Hooks{}); err == nil || !strings.Contains(err.Error(), "another relay is running") {
		t.Errorf("a second daemon: %v", err)
	}

	address := strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(v.cfg.StateDir, "metrics.address")))))
	get := func(host string) string {
		request := testkit.Must(http.NewRequest(http.MethodGet, "http://"+address+"/metrics", nil))
		request.Host = host
		response, err := new(http.Transport).RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return string(testkit.Must(io.ReadAll(response.Body)))
	}
	if page := get(address); !strings.Contains(page, "lanternpost_relay_listed 1") || strings.Contains(page, "127.0.0.1") {
		t.Errorf("metrics:\n%s", page)
	}
	if page := get("rebound.test:80"); strings.Contains(page, "lanternpost_relay") {
		t.Error("served metrics under a foreign name")
	}

	refused, accepted := v.cfg, v.cfg
	refused.Bandwidth, refused.Exit, accepted.Bandwidth = 3e6, true, 2e6
	v.reload <- refused
	v.reload <- refused // the first has been dealt with
	if got := v.status().Bandwidth; got != 8e6 {
		t.Errorf("a refused reload set the bandwidth to %d", got)
	}
	v.reload <- accepted
	testkit.Eventually(t, "the lower cap to be published", func() bool { return v.line().CapacityKbit <= 2000 && v.status().Bandwidth == 2e6 })

	v.stop()
	_ = v.wait()
	v.explains("Start the relay")
}

func testUnreachable(t *testing.T, w world) {
	silent := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer silent.Close()
	v := w.join(t, func(cfg *relayd.Config) { cfg.Address = silent.LocalAddr().String() })
	v.waitEpochs(4)
	if v.explains("open its UDP port"); v.line() != nil {
		t.Error("an unreachable relay is listed")
	}
}

func (v *volunteer) checkSays(want string) {
	v.t.Helper()
	testkit.Eventually(v.t, "check to say "+want, func() bool {
		return strings.Contains(testkit.Must(relayd.Check(v.t.Context(), v.cfg)), want)
	})
}

func testExitWithoutAllowPrivate(t *testing.T, w world) {
	v := w.join(t, func(cfg *relayd.Config) { cfg.Exit = true })
	v.explains(`add "127.0.0.1/32" to allow_private`)
	v.checkSays(`add "127.0.0.1/32" to allow_private`)
}

func testOutdatedNetworkFile(t *testing.T, w world) {
	authorities := testkit.Must(network.Load(w.networkFile))
	authorities[0].ID = keys.Generate().ID()
	w.networkFile = filepath.Join(t.TempDir(), "network.toml")
	testkit.Must(0, network.File{Authorities: authorities}.Save(w.networkFile))
	v := w.join(t, nil)
	v.explains("The relay is out of service: the network file is out of date")
	v.checkSays("too few of its keys")
}

func testFamily(t *testing.T, w world) {
	key := filepath.Join(t.TempDir(), "family.key")
	testkit.Must(relayd.LoadOrCreateKey(key))
	kin := func(cfg *relayd.Config) { cfg.FamilyKey = key }
	first, second, stranger := w.join(t, kin), w.join(t, kin), w.join(t, nil)
	testkit.Eventually(t, "listings", func() bool { return first.line() != nil && second.line() != nil && stranger.line() != nil })
	doc := w.tracker.Current()
	if line := doc.Lookup(first.id); !line.Related(doc.Lookup(second.id)) || line.Related(doc.Lookup(stranger.id)) {
		t.Error("the consensus does not show the family")
	}
}

func testIPv6(t *testing.T, w world) {
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6 loopback address")
	}
	_ = probe.Close()
	address := netip.AddrPortFrom(netip.IPv6Loopback(), netip.MustParseAddrPort(testkit.ServerAddress()).Port())
	v := w.join(t, func(cfg *relayd.Config) {
		cfg.Listen, cfg.Address6 = strings.TrimPrefix(address.String(), "[::1]"), address.String()
	})
	if line := v.listed(); line.Addr6 != address || !line.Addr.Addr().Is4() {
		t.Errorf("listed at %v and %v", line.Addr, line.Addr6)
	}
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)
}

// forward is a router's port forward. It returns its outside address.
func forward(t *testing.T, inside string) (outside string, unplug func()) {
	return forwardFrom(t, "127.0.0.1:0", inside)
}

func forwardFrom(t *testing.T, listen, inside string) (outside string, unplug func()) {
	router := testkit.Must(net.ListenPacket("udp", listen))
	go func() {
		mappings, packet := map[string]net.Conn{}, make([]byte, 1500)
		for n, peer, err := router.ReadFrom(packet); err == nil; n, peer, err = router.ReadFrom(packet) {
			if mappings[peer.String()] == nil {
				mapping := testkit.Must(net.Dial("udp", inside))
				defer mapping.Close()
				mappings[peer.String()] = mapping
				go func() {
					answer := make([]byte, 1500)
					for n, err := mapping.Read(answer); !errors.Is(err, net.ErrClosed); n, err = mapping.Read(answer) {
						_, _ = router.WriteTo(answer[:n], peer)
					}
				}()
			}
			_, _ = mappings[peer.String()].Write(packet[:n])
		}
	}()
	unplug = func() { _ = router.Close() }
	t.Cleanup(unplug)
	return router.LocalAddr().String(), unplug
}

func testNewAddress(t *testing.T, w world) {
	var unplug func()
	v := w.join(t, func(cfg *relayd.Config) { cfg.Address, unplug = forward(t, cfg.Listen) })
	if line := v.listed(); line.Addr.String() != v.cfg.Address {
		t.Fatalf("listed at %v, not the router's address", line.Addr)
	}
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)

	v.cfg.Address, _ = forward(t, v.cfg.Listen)
	unplug()
	v.reload <- v.cfg
	testkit.Eventually(t, "the new address", func() bool { line := v.line(); return line != nil && line.Addr.String() == v.cfg.Address })
	v.waitEpochs(1)
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)
}

func testDrainAndRestart(t *testing.T, w world) {
	v := w.join(t, func(cfg *relayd.Config) {
		cfg.Entry, cfg.Bandwidth, cfg.Drain = true, 30e6, config.Duration(3*time.Second)
	})
	v.listed()
	conn, before := v.dial(testkit.Echo), *v.line()
	v.stop()
	testkit.Eventually(t, "the drain", func() bool { return v.status().State != "running" })
	testkit.CheckEcho(t, conn, 1000)
	if err := v.wait(); err != nil { // it returns although the circuit stays open
		t.Fatal(err)
	}
	v.start()
	for range 3 {
		v.waitEpochs(1)
		if after := v.line(); after == nil || after.EndWeight+after.MiddleWeight < before.EndWeight+before.MiddleWeight || after.OnionKey != before.OnionKey {
			t.Fatalf("before the restart: %+v; after: %+v", before, after)
		}
	}
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)
}

func testCapAndQuota(t *testing.T, w world) {
	const monthly, earlier = 6e6, 5_000_000 // so that 2% is a second of traffic, and a slow sync does not use it up
	v := w.join(t, func(cfg *relayd.Config) {
		cfg.Bandwidth, cfg.Quota.Count = 1e6, "out"
		testkit.Must(0, os.WriteFile(filepath.Join(cfg.StateDir, "quota.toml"), fmt.Appendf(nil, "version = 1\nout = %d\n", earlier), 0o600))
	})
	v.listed()
	conn := v.dial(func(conn *net.TCPConn) { _, _ = io.Copy(io.Discard, conn) })
	v.cfg.Quota.Monthly = monthly
	v.reload <- v.cfg
	began, sentBefore := time.Now(), v.sent.Load()
	go func() { _, _ = conn.Write(make([]byte, 2*monthly)) }()
	testkit.Eventually(t, "the pause", func() bool { return v.status().State == "paused" })

	if rate := 8 * float64(v.sent.Load()-sentBefore) / time.Since(began).Seconds(); rate > 1.02*1e6 {
		t.Errorf("sent %.0f bit/s", rate)
	}
	v.reload <- v.cfg // the status shows the last packets only from the next step on
	v.reload <- v.cfg
	sent, used := v.sent.Load(), v.status().QuotaUsed
	if earlier+sent > used || used < 0.98*monthly || used > 1.02*monthly {
		t.Errorf("sent %d bytes by UDP and booked %d, of %v", sent, used, monthly)
	}
	testkit.Eventually(t, "the relay to be left out", func() bool { return v.line() == nil })
	v.stop()
	_ = v.wait()
	v.start()
	v.explains("quota is nearly or wholly spent")
	if v.sent.Load() != sent {
		t.Error("a restart forgot the quota")
	}
	v.cfg.Quota.Monthly = 1e12
	v.reload <- v.cfg
	testkit.Eventually(t, "the return", func() bool { return v.line() != nil })
}
