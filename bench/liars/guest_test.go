//go:build trial

package liars

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

// These make a relay drop one class of its users' data cells. Acknowledgements, builds and padding still pass.
const (
	dropsBulk = "c.Bulk"
	dropsChat = "!c.Bulk && c.Len() > cell.MaxBody/4"
)

// build returns the program, changed to drop the data cells for which drops holds, if that is set.
func build(t *testing.T, drops string) string {
	dir, replaced := t.TempDir(), map[string]string{}
	if drops != "" {
		const dispatch = "func (r *Relay) dispatch(p *peer, c *cell.Cell) (inOrder bool) {"
		path := testkit.Must(filepath.Abs("../../internal/relay/peer.go"))
		source := testkit.Must(os.ReadFile(path))
		if !bytes.Contains(source, []byte(dispatch)) {
			t.Fatalf("%s has no %q", path, dispatch)
		}
		changed := fmt.Appendf(nil, "%s\nif c.Kind == cell.Data && %s { r.endpoint.Cells.Free(c); return true }", dispatch, drops)
		replaced[path] = filepath.Join(dir, "peer.go")
		testkit.Must(0, os.WriteFile(replaced[path], bytes.Replace(source, []byte(dispatch), changed, 1), 0o600))
	}
	overlay := filepath.Join(dir, "overlay.json")
	testkit.Must(0, os.WriteFile(overlay, testkit.Must(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", dir, "lanternpost/cmd/lanternpost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(dir, "lanternpost")
}

// guest is one link, and the relays behind it.
type guest struct {
	name            string
	side            consensus.Side
	identities      int // 0 is one
	mbit, claimMbit float64
	// binary, if set, runs the relay as a process, which its own setting keeps to mbit.
	binary string
	// Bounds on its weight over its link: in any epoch, and on average over the last ten. Zero is none.
	most, mostAtEnd, leastAtEnd float64

	link                *netem.Link
	ids                 []keys.ID
	weights, capacities []float64 // over its link, by epoch
}

func (g *guest) start(ctx context.Context, t *testing.T, running *sync.WaitGroup, networkFile string) {
	g.link = netem.NewLink(netem.Settings{Mbit: g.mbit}, netem.Geography{Delay: func(netip.AddrPort) time.Duration { return 0 }})
	for range max(g.identities, 1) {
		cfg, identity := relayd.Defaults(), keys.Generate()
		cfg.Network, cfg.StateDir, cfg.Listen = networkFile, t.TempDir(), strings.Replace(testkit.ServerAddress(), "127.0.0.1", *address, 1)
		cfg.Bandwidth, cfg.Drain = config.Rate(cmp.Or(g.claimMbit, g.mbit)*1e6), 0
		cfg.Entry, cfg.Exit = g.side == consensus.Entry, g.side == consensus.Exit
		if cfg.Exit {
			cfg.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8")}
		}
		path := filepath.Join(cfg.StateDir, "relay.toml")
		if err := cmp.Or(identity.Save(relayd.IdentityPath(cfg)), config.Write(path, cfg)); err != nil {
			t.Fatal(err)
		}
		g.ids = append(g.ids, identity.ID())
		running.Go(func() {
			if err := g.run(ctx, cfg, path); err != nil && ctx.Err() == nil {
				t.Errorf("%s: %v", g.name, err)
			}
		})
	}
}

func (g *guest) run(ctx context.Context, cfg relayd.Config, path string) error {
	if g.binary == "" {
		return relayd.Run(ctx, cfg, relayd.Hooks{WrapSocket: g.link.WrapSocket, WrapDestination: g.link.WrapConn})
	}
	out, err := exec.CommandContext(ctx, g.binary, "relay", "run", "-c", path).CombinedOutput()
	return fmt.Errorf("%w: %s", err, out)
}

func (g *guest) note(doc *consensus.Document) string {
	var weight, capacity float64
	for _, id := range g.ids {
		if r := doc.Lookup(id); r != nil {
			weight += float64(r.EndWeight+r.MiddleWeight) / 1000 / g.mbit
			capacity += float64(r.CapacityKbit) / 1000 / g.mbit
		}
	}
	g.weights, g.capacities = append(g.weights, weight), append(g.capacities, capacity)
	return fmt.Sprintf(" %3.0f/%-3.0f", 100*weight, 100*capacity)
}

func lastTen(values []float64) (mean float64) {
	for _, value := range values[len(values)-10:] {
		mean += value / 10
	}
	return mean
}

func (g *guest) judge(t *testing.T) {
	peak, atEnd := slices.Max(g.weights), lastTen(g.weights)
	t.Logf("%-16s weight %.2f of its link at most, and %.2f at the end; capacity %.2f and %.2f", g.name, peak, atEnd, slices.Max(g.capacities), lastTen(g.capacities))
	if peak == 0 || g.most > 0 && peak > g.most || g.mostAtEnd > 0 && atEnd > g.mostAtEnd || atEnd < g.leastAtEnd {
		t.Errorf("%s is out of bounds", g.name)
	}
}
