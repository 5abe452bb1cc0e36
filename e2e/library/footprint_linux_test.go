package library_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

var idleFor = flag.Duration("idle", 0, "how long TestIdleData watches an idle stream")

// bigNetwork has a consensus of 6,000 relays. The few that really run have all the weight.
type bigNetwork struct {
	file, inbox string
	authority   *keys.Identity
	tracker     *directory.Tracker
	relays      []consensus.Relay
}

func startBigNetwork(t *testing.T) *bigNetwork {
	const running = 8
	n := &bigNetwork{file: filepath.Join(t.TempDir(), "network.toml"), authority: keys.Generate()}
	routes, descriptors := http.NewServeMux(), make(chan directory.Descriptor, 100)
	routes.HandleFunc("POST /v1/descriptor", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case descriptors <- testkit.Must(directory.OpenDescriptor(testkit.Must(io.ReadAll(r.Body)))):
		default:
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	authorities := []consensus.Authority{{ID: n.authority.ID(), Address: server.Listener.Addr().String()}}
	n.tracker = testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: authorities}))
	n.tracker.Routes(routes, n.authority)
	testkit.Must(0, network.File{Authorities: authorities}.Save(n.file))

	dir := t.TempDir()
	for i := range running {
		cfg := relayd.Defaults()
		cfg.Network, cfg.StateDir, cfg.Listen = n.file, filepath.Join(dir, fmt.Sprint(i)), "127.0.0.1:0"
		cfg.Bandwidth, cfg.Entry, cfg.Exit, cfg.Drain = 20e6, i == 0, i == 1, 0
		cfg.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		testkit.Must(relayd.LoadOrCreateKey(relayd.IdentityPath(cfg)))
		testkit.Daemon(t, func(ctx context.Context) error { return relayd.Run(ctx, cfg, relayd.Hooks{}) })
		d := <-descriptors
		line := consensus.Relay{ID: d.ID, OnionKey: d.OnionKey, Addr: d.Addr, CapacityKbit: 20000}
		if i < 2 {
			line.Side, line.EndWeight = consensus.Entry+consensus.Side(i), 20000
		} else {
			line.Tier, line.MiddleWeight = uint8(i%consensus.MaxTiers), 20000
		}
		n.relays = append(n.relays, line)
	}
	for i := running; i < 6000; i++ {
		n.relays = append(n.relays, consensus.Relay{
			ID: keys.Generate().ID(), OnionKey: [32]byte(testkit.Random(32)), Addr: n.relays[0].Addr,
			Subnet: uint32(i), Side: consensus.Side(i % 3), Tier: uint8(i % consensus.MaxTiers),
		})
	}
	consensus.SortRelays(n.relays)

	box, listener := testkit.Must(inbox.Open(t.Context(), inbox.Config{Dir: testkit.QuietDir(t)})), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = box.Close() })
	go func() { _ = box.Serve(listener) }()
	n.inbox = box.Key() + "@" + listener.Addr().String()
	return n
}

// publish signs the next consensus, in which every idle relay's capacity has changed.
func (n *bigNetwork) publish(parent *consensus.Document, length time.Duration) *consensus.Document {
	doc := &consensus.Document{
		Epoch: 1, Start: time.Now().Truncate(time.Millisecond), Length: length,
		Destinations: []string{"127.0.0.1:*"}, Relays: slices.Clone(n.relays), TierShares: consensus.TierSharesOf(n.relays),
	}
	if parent != nil {
		doc.Epoch, doc.Start, doc.Parent = parent.Epoch+1, parent.Start.Add(parent.Length), parent.Hash()
	}
	for i, r := range doc.Relays {
		if r.CapacityKbit == 0 {
			doc.Relays[i].CapacityKbit = 1000 + uint32(i)*7919%1e6
		}
	}
	signatures := map[keys.ID][]byte{n.authority.ID(): doc.Header().Sign(n.authority)}
	header := testkit.Must(consensus.Assemble(doc.Header(), []consensus.Authority{{ID: n.authority.ID()}}, signatures))
	testkit.Must(0, n.tracker.Offer(directory.Signed{Header: header, Document: doc}))
	return doc
}

// reading is a line of testdata/phone's output.
type reading struct{ peakKiB, epoch, bytes uint64 }

// startPhone returns a function that makes the app send one message, or nothing for a negative size.
func startPhone(t *testing.T, n *bigNetwork, program string) func(attachmentBytes int) reading {
	phone := exec.CommandContext(t.Context(), program, n.file, t.TempDir(), n.inbox)
	phone.Env = append(phone.Environ(), "GOMAXPROCS=8") // a phone's cores, since the runtime's own memory grows with them
	phone.Stderr = t.Output()
	input, output := testkit.Must(phone.StdinPipe()), testkit.Must(phone.StdoutPipe())
	testkit.Must(0, phone.Start())
	t.Cleanup(func() { _ = phone.Wait() })
	return func(attachmentBytes int) (r reading) {
		fmt.Fprintln(input, attachmentBytes)
		if _, err := fmt.Fscanln(output, &r.peakKiB, &r.epoch, &r.bytes); err != nil {
			t.Fatal(err)
		}
		return r
	}
}

func buildPhone(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "phone")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./testdata/phone").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

func TestPeakMemoryWith6000Relays(t *testing.T) {
	program, n := buildPhone(t), startBigNetwork(t)
	doc := n.publish(nil, time.Second)
	send := startPhone(t, n, program)
	var last reading
	for range 6 {
		doc = n.publish(doc, time.Second)
		testkit.Eventually(t, "the next epoch", func() bool { last = send(0); return last.epoch >= doc.Epoch })
	}
	t.Logf("with messages alone: %.1f MB", float64(last.peakKiB)*1024/1e6)
	last = send(8e6)
	peak := float64(last.peakKiB) * 1024 / 1e6
	if t.Logf("peak resident memory: %.1f MB", peak); peak >= 25 {
		t.Error("that is over 25 MB")
	}
}

func TestIdleData(t *testing.T) {
	if *idleFor == 0 {
		t.Skip("a measurement; run it with -idle 30m")
	}
	program, n := buildPhone(t), startBigNetwork(t)
	n.publish(nil, 24*time.Hour)
	send := startPhone(t, n, program)
	send(0)
	time.Sleep(40 * time.Second) // A new circuit times its legs once, with its first heartbeat.
	first := send(-1)
	time.Sleep(*idleFor)
	perDay := float64(send(-1).bytes-first.bytes) * 24 / idleFor.Hours() / 1e6
	if t.Logf("an idle stream moves %.2f MB a day, both ways added", perDay); perDay >= 2 {
		t.Error("that is over 2 MB")
	}
}
