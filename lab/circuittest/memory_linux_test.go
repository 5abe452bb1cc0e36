package circuittest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
)

const relayVariable = "LANTERNPOST_TEST_RELAY"

// relayOrder makes the test binary run as a relay.
type relayOrder struct {
	Seed, OnionKey [32]byte
	Addr           netip.AddrPort
	Spec           struct{ Bandwidth, Memory int64 }
	Consensus      []byte
}

func TestMain(m *testing.M) {
	if order := os.Getenv(relayVariable); order != "" {
		runRelay(order)
		return
	}
	exact.Suite(m)
}

// runRelay prints its Stats for each byte of input, until that ends.
func runRelay(text string) {
	var order relayOrder
	testkit.Must(0, json.Unmarshal([]byte(text), &order))
	debug.SetMemoryLimit(relay.RuntimeMemory(order.Spec.Memory))
	r := testkit.Must(relay.New(relay.Config{
		Identity: keys.FromSeed(order.Seed), Socket: testkit.Must(udp.ListenDedicated(order.Addr, nil)),
		Bandwidth: order.Spec.Bandwidth, Memory: order.Spec.Memory, Directory: directory.Fixed(testkit.Must(consensus.Decode(order.Consensus))),
		FirstRun: true, MayExit: true, AllowPrivate: []netip.Prefix{netip.PrefixFrom(loopback.Addr(), 32)},
	}))
	r.SetOnionKeys(order.OnionKey)
	go func() { testkit.Must(0, r.Run(context.Background())) }()
	for _, err := os.Stdin.Read(make([]byte, 1)); err == nil; _, err = os.Stdin.Read(make([]byte, 1)) {
		_ = json.NewEncoder(os.Stdout).Encode(r.Stats())
	}
}

// startProcess runs an absent relay as a process. look returns its Stats, and its peak
// resident memory.
func startProcess(t *testing.T, node *Node) (look func() (relay.Stats, int64)) {
	order := relayOrder{
		Seed: [32]byte(node.identity.Ed25519().Seed()), OnionKey: node.onion.Secret, Addr: node.Listed.Addr,
		Consensus: node.network.Directory.Current().Encode(),
	}
	order.Spec.Bandwidth, order.Spec.Memory = int64(node.Mbit*1e6), node.Memory
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), relayVariable+"="+string(testkit.Must(json.Marshal(order)))), os.Stderr
	in, out := testkit.Must(command.StdinPipe()), json.NewDecoder(testkit.Must(command.StdoutPipe()))
	testkit.Must(0, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	look = func() (stats relay.Stats, peak int64) {
		testkit.Must(io.WriteString(in, "?"))
		testkit.Must(0, out.Decode(&stats))
		status := string(testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))))
		field := func(name string) (kilobytes int64) {
			_, line, _ := strings.Cut(status, name)
			testkit.Must(fmt.Sscan(line, &kilobytes))
			return kilobytes << 10
		}
		return stats, field("VmHWM:")
	}
	look()
	return look
}

// misdeeds are what a hostile client does on a circuit, again and again.
var misdeeds = []func(c *puppetCircuit, round uint32){
	func(c *puppetCircuit, round uint32) { // it leaves gaps
		c.sendFrame(flagData, segment(c.acked+2+round%50, []byte{1}))
		if round%20 == 0 {
			c.sendFrame(flagData, segment(c.acked, nil))
		}
	},
	func(c *puppetCircuit, _ uint32) { // it gives credit and never reads, and writes to a destination that does not read
		c.sendFrame(flagAck|flagData, ack(0, 2048), segment(c.acked, make([]byte, 1100)))
	},
	func(c *puppetCircuit, _ uint32) { // it acknowledges past whatever it has missed
		c.sendFrame(flagAck, ack(c.highest, 65535))
	},
}

func TestExitProcessKeepsToItsMemoryUnderHostileClients(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector's own memory would hide the exit's")
	}
	const memory = 64 << 20
	specs := Standard(100, 1)
	specs[1].Absent, specs[1].Memory, specs[1].Mbit = true, memory, 50
	n := Start(t, specs)
	look := startProcess(t, n.Nodes[1])
	flood := n.Serve(func(c *net.TCPConn) {
		_, _ = c.SetReadBuffer(4096), c.SetWriteBuffer(16<<10)
		for chunk := make([]byte, 8<<10); ; {
			if _, err := c.Write(chunk); err != nil {
				return
			}
		}
	})
	established, _ := n.dialEcho(t)
	echo(t, established, 1000, nil)

	var attackers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer attackers.Wait()
	defer stop()
	attack := func(circuits int) {
		p := n.puppetTo(n.Nodes[0], nil)
		attackers.Go(func() {
			for round := uint32(0); ctx.Err() == nil; round++ {
				p.do(func() {
					for id, c := range p.circuits {
						if misdeeds[int(id)%len(misdeeds)](c, round); c.opener == nil && c.stamp > 30 {
							p.send(cell.Destroy, id, byte(reason.Closed)) // it was refused, so another is tried
							delete(p.circuits, id)
						}
					}
					for id := round * 20; id < round*20+20 && len(p.circuits) < circuits; id++ {
						p.build(id, n.Nodes[2+id%4:][:1], n.Nodes[1], flood)
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	check := func(phase string, conn net.Conn) {
		began := time.Now()
		for range 5 {
			echo(t, conn, 500, nil)
		}
		chat := time.Since(began) / 5
		echo(t, conn, 20_000, nil)
		stats, peak := look()
		t.Logf("%s: %d circuits, peak of %.1f MiB, %d KB of cells, %d KB reordering at most; a small message takes %v",
			phase, stats.ExitCircuits, float64(peak)/(1<<20), stats.CellBytes>>10, stats.PeakReorderBytes>>10, chat)
		if peak > memory {
			t.Errorf("%s: the exit took %d MiB of %d", phase, peak>>20, memory>>20)
		}
	}

	attack(300)
	eventually(t, "the hostile circuits are up", func() bool { stats, _ := look(); return stats.ExitCircuits > 250 })
	time.Sleep(2 * time.Second)
	session, _ := n.newSession()
	check("a new user", dial(t, session, n.Serve(Echo)))

	for range 3 {
		attack(400)
	}
	eventually(t, "the exit refuses circuits", func() bool { stats, _ := look(); return stats.Refusals.Overloaded > 0 })
	time.Sleep(3 * time.Second)
	check("an old user of a full exit", established)
}
