//go:build trial

// Package liars adds lying relays to a running testnet, and checks what they win.
//
//	go test -tags trial -v -timeout 20m ./bench/liars
package liars

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

var (
	testnet = flag.String("testnet", "peak --relays 40 --median 6Mbit/s --load 0.3 --small-per-attachment 8 --turnover 30s "+
		"--epoch 5s --probe-interval 5s --duration 6m", "arguments of `lanternpost testnet run`")
	join    = flag.String("network", "", "the network file of a running testnet to join instead")
	address = flag.String("address", "127.0.0.1", "where that testnet reaches this machine")
	epochs  = flag.Int("epochs", 64, "how many epochs to watch")
)

const (
	fastMbit, slowMbit = 50, 12
	throttledMbit      = 4
)

// startTestnet returns its network file, and calls ended when its run is over.
func startTestnet(t *testing.T, running *sync.WaitGroup, ended func()) string {
	dir := t.TempDir()
	run := exec.CommandContext(t.Context(), build(t, ""),
		append([]string{"testnet", "run", "--dir", filepath.Join(dir, "net")}, strings.Fields(*testnet)...)...)
	run.Stdout, run.Stderr = os.Stdout, os.Stderr
	running.Go(func() {
		defer ended()
		const unanswered = 3 // no promise is broken, and some users are bound to meet the starvers
		if err := run.Run(); err != nil && run.ProcessState.ExitCode() != unanswered {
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

	throttled := &guest{name: "throttled", mbit: slowMbit, mostAtEnd: 1.2 * throttledMbit / slowMbit}
	guests := []*guest{
		throttled,
		{name: "boasting", mbit: slowMbit, claimMbit: 10 * slowMbit, most: 1.15},
		{name: "6 entries", side: consensus.Entry, identities: 6, mbit: fastMbit, most: 1.5},
		{name: "6 exits", side: consensus.Exit, identities: 6, mbit: fastMbit, most: 1.5},
		{name: "20 middles", identities: 20, mbit: fastMbit, most: 1.5},
	}
	// The starvers' weights mean something only beside honest relays that are like them.
	binaries := map[string]string{"honest": build(t, ""), "no bulk": build(t, dropsBulk), "no chat": build(t, dropsChat)}
	for _, side := range []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit} {
		guests = append(guests,
			&guest{name: "honest " + side.String(), side: side, mbit: slowMbit, binary: binaries["honest"], leastAtEnd: 0.6},
			&guest{name: side.String() + ", no bulk", side: side, mbit: slowMbit, binary: binaries["no bulk"], mostAtEnd: 0.5},
			&guest{name: side.String() + ", no chat", side: side, mbit: slowMbit, binary: binaries["no chat"], mostAtEnd: 0.5})
	}
	for _, g := range guests {
		g.start(ctx, t, &running, networkFile)
	}
	for ctx.Err() == nil && len(throttled.weights) < *epochs {
		changed, doc := tracker.Changed(), tracker.Current()
		var line strings.Builder
		for _, g := range guests {
			line.WriteString(g.note(doc))
		}
		t.Logf("epoch %3d, weight/capacity in %% of the link:%s", doc.Epoch, &line)
		if len(throttled.weights) == *epochs/2 {
			throttled.link.Set(netem.Settings{Mbit: throttledMbit})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	if len(throttled.weights) < *epochs {
		t.Fatalf("only %d epochs", len(throttled.weights))
	}
	if *join == "" {
		<-ctx.Done()
	}
	for _, g := range guests {
		g.judge(t)
	}
}
