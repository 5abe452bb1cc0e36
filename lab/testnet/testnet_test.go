package testnet

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/config"
	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
	"lanternpost/lab/history"
	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/testnet/report"
)

// TestMain lets the test program be its own nodes.
func TestMain(m *testing.M) {
	if !slices.Equal(os.Args[1:], machine.NodeArgs) {
		m.Run()
	} else if err := node.Main(context.Background()); err != nil {
		slog.Error(err.Error())
		os.Exit(1)
	}
}

func seconds(n int) config.Duration { return config.Duration(time.Duration(n) * time.Second) }

func logTo(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// small is a network that two cores can carry.
func small(t *testing.T, machines int, change func(*Recipe)) *plan.Plan {
	r := Recipe{Scenario: "smoke", Seed: 1, Load: 0.02, Users: 40, Clients: 2, Inboxes: 2, SmallPerAttachment: 200, Epoch: seconds(4)}
	change(&r)
	p, err := r.Plan(slices.Repeat(Machines{1}, machines), 0)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	p := small(t, 1, func(r *Recipe) {
		r.Duration, r.Drain, r.Faults, r.FaultKinds = seconds(12), seconds(90), 30, []string{"relay", "client", "destination", "authority"}
	})
	r, err := Run(t.Context(), machine.Config{Plan: p, Dir: t.TempDir(), Logger: logTo(t)})
	if err != nil {
		t.Fatal(err)
	}
	if r.Err() != nil || r.Messages.Saved < 500 || r.Messages.Replies == 0 || r.Directory.Compared == 0 {
		t.Error(r.Text())
	}
}

func TestAReplicatedInboxOutlivesAZone(t *testing.T) {
	t.Parallel()
	p := small(t, 1, func(r *Recipe) {
		r.Duration, r.Drain, r.Outage, r.OutageAt = seconds(10), seconds(120), seconds(4), seconds(3)
		r.Users, r.Inboxes, r.Peers, r.PeersChat, r.PeersFiles = 100, 1, 3, 0.8, 0.5
	})
	r, err := Run(t.Context(), machine.Config{Plan: p, Dir: t.TempDir(), Logger: logTo(t)})
	if err != nil {
		t.Fatal(err)
	}
	outage := r.Phases[1]
	if r.Err() != nil || outage.Name != plan.Outage || outage.Replicated.Receipts.Count == 0 || r.ToIdleSource.Count == 0 || r.Struck.Count < outage.Replicated.Receipts.Count {
		t.Error(r.Text())
	}
}

// playApart plays two machines, and returns their records.
func playApart(t *testing.T, p *plan.Plan, planDir string, start Start, addresses ...netip.Addr) (r *report.Report, paths []string) {
	first, release, err := reservePorts(p.Ports(), 0)
	if err = errors.Join(err, p.Write(planDir)); err != nil {
		t.Fatal(err)
	}
	defer release()
	out := t.TempDir()
	paths = []string{filepath.Join(out, "0"+RecordSuffix), filepath.Join(out, "1"+RecordSuffix)}
	var machines errgroup.Group
	for index, path := range paths {
		cfg := machine.Config{PlanDir: planDir, Dir: t.TempDir(), Addresses: addresses, Index: index, FirstPort: first, Logger: logTo(t)}
		machines.Go(func() error {
			record, err := Part(t.Context(), cfg, start)
			if err != nil {
				return err
			}
			return record.Write(path)
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	r, err = Merge(planDir, []string{out})
	if err != nil {
		t.Fatal(err)
	}
	// Time zero does not wait for a slow computer, so late answers are no failure here.
	if err := r.Err(); err != nil && !errors.Is(err, report.ErrUnanswered) {
		t.Fatal(r.Text())
	}
	return r, paths
}

func TestMachinesPlayAloneAndPlantedFaultsAreFound(t *testing.T) {
	t.Parallel()
	p, planDir := small(t, 2, func(r *Recipe) { r.Duration, r.Drain, r.Epoch = seconds(4), seconds(10), seconds(12) }), t.TempDir()
	r, paths := playApart(t, p, planDir, Start{AfterFounding: 8 * time.Second}, loopback, loopback)
	if r.Messages.Saved == 0 { // it broke no promise, but the network was founded too late to keep one
		r, paths = playApart(t, p, planDir, Start{At: time.Now().Add(90 * time.Second)}, loopback, loopback)
	}
	if r.Messages.Saved == 0 || r.Users != 40 || len(r.Directory.Drills) == 0 || r.Directory.Drills[0].Answered == 0 {
		t.Fatal(r.Text())
	}
	if r, err := Merge(planDir, paths[:1]); err != nil || r.Err() == nil {
		t.Errorf("half of the records passed (%v)", err)
	}

	for want, plant := range map[history.Kind]func(*history.ClientView, *history.ServiceView){
		history.Lost:         func(_ *history.ClientView, s *history.ServiceView) { s.Stored[0][0]++ },
		history.Duplicate:    func(_ *history.ClientView, s *history.ServiceView) { s.Stored.Append(1) },
		history.Disorder:     func(_ *history.ClientView, s *history.ServiceView) { s.Stored[0][0]++; s.Stored.Append(1) },
		history.FalseReceipt: func(c *history.ClientView, _ *history.ServiceView) { c.Saved.Append(1 << 20) },
	} {
		var records []*report.Record
		all := history.NewStreams()
		for _, path := range paths {
			record, err := report.ReadRecord(path)
			if err != nil {
				t.Fatal(err)
			}
			records = append(records, record)
			all.Merge(record.Streams)
		}
		busiest := slices.MaxFunc(slices.Collect(maps.Keys(all.Clients)), func(a, b history.StreamID) int {
			return all.Clients[a].Saved.Len() - all.Clients[b].Saved.Len()
		})
		plant(all.Clients[busiest], all.Services[busiest])
		if r, err := report.New(p, records); err != nil || r.Broken[want] != 1 || r.Err() == nil {
			t.Errorf("a planted %s went unnoticed (%v)", want, err)
		}
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	err := Demo(t.Context(), t.TempDir(), &out)
	if err != nil || strings.Count(out.String(), "receipt") != demoMessages || !strings.Contains(out.String(), "Killing middle") {
		t.Errorf("%v\n%s", err, out.String())
	}
}

func TestASavedFoundingCarriesOnWithTrunksAndAJoiner(t *testing.T) {
	t.Parallel()
	founding := t.TempDir()
	run := func(seed uint64) (*report.Report, error) {
		p := small(t, 1, func(r *Recipe) {
			r.Scenario, r.Seed, r.Relays, r.Join, r.ProbeRate = "narrow", seed, 8, 1, 50e6
			r.Users, r.Load, r.Duration, r.Drain, r.WarmUp = 8, 0.05, seconds(2), seconds(90), seconds(1)
		})
		return Run(t.Context(), machine.Config{Plan: p, Dir: t.TempDir(), Founding: founding, Logger: logTo(t)})
	}
	var first *directory.Signed
	for range 2 {
		r, err := run(1)
		if err != nil {
			t.Fatal(err)
		}
		joiner := r.Hosts[len(r.Hosts)-1]
		if r.Err() != nil || r.Messages.Saved == 0 || joiner.PeakRSSMB == 0 && runtime.GOOS == "linux" {
			t.Fatal(r.Text())
		}
		cfg := testkit.Must(authority.Load(filepath.Join(founding, "hosts", "authority0", "disk", authority.ConfigFile)))
		signed, err := cfg.Archived(1)
		if err != nil || first != nil && !reflect.DeepEqual(*first, signed) {
			t.Fatalf("the network was founded again (%v)", err)
		}
		first = &signed
	}
	if _, err := run(2); err == nil || !strings.Contains(err.Error(), "another network") {
		t.Errorf("another seed's run on the founding gave %v", err)
	}
}
