package testnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/rig"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/plan"
)

const (
	demoMessages = 10
	demoPhoto    = 300_000 // bytes in every other message, enough to use every leg
	demoLimit    = 3 * time.Minute
)

// demoNetwork has two entries, two exits and two middles for each tier, in two regions.
func demoNetwork() *scenario.Scenario {
	const ms = time.Millisecond
	s := &scenario.Scenario{Delays: []scenario.Delay{{From: "east", To: "east", OneWay: 5 * ms}, {From: "east", To: "west", OneWay: 15 * ms}, {From: "west", To: "west", OneWay: 5 * ms}}}
	add := func(name string, h scenario.Host, mbits ...float64) {
		for i, mbit := range mbits {
			h.Name, h.Mbit, h.Region = fmt.Sprint(name, i+1), mbit, []string{"east", "west"}[i%2]
			s.Hosts = append(s.Hosts, h)
		}
	}
	add("you", scenario.Host{Kind: scenario.Client}, 50)
	add("inbox", scenario.Host{Kind: scenario.Destination}, 1000)
	add("authority", scenario.Host{Kind: scenario.Authority}, 200, 200, 200, 200)
	add("entry", scenario.Host{Kind: scenario.Relay, Entry: true}, 30, 30)
	add("exit", scenario.Host{Kind: scenario.Relay, Exit: true}, 30, 30)
	add("middle", scenario.Host{Kind: scenario.Relay}, 3, 3, 4, 4, 5, 6, 7, 8, 10, 10, 14, 14)
	return s
}

const demoClient, demoInbox = 0, 1

type demo struct {
	*machine.Machine
	out    io.Writer
	hosts  map[keys.ID]int
	victim keys.ID

	mu      sync.Mutex
	circuit *client.Conn
}

// Demo starts a network in dir, sends messages through it while a middle dies, checks
// what the inbox holds, and stops everything.
func Demo(ctx context.Context, dir string, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, demoLimit)
	defer cancel()
	p, err := plan.New(demoNetwork(), plan.Settings{Seed: rand.Uint64(), Epoch: config.Duration(time.Minute), Machines: 1})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Starting 4 authorities, %d relays and an inbox, each a process behind an emulated link.\n", len(p.OfKind(scenario.Relay)))
	began := time.Now()
	m, stop, err := startLocal(machine.Config{Plan: p, Dir: dir, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer stop()
	census, err := m.AwaitConsensus(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "After %.0f s the authorities have measured the relays and signed a consensus:\n  %s\n", time.Since(began).Seconds(), strings.ReplaceAll(census.String(), "\n", "\n  "))

	d := &demo{Machine: m, out: out, hosts: map[keys.ID]int{}}
	for i, n := range m.Network.Nodes {
		d.hosts[m.Network.Identity(n).ID()] = i
	}
	sent, err := d.converse(ctx)
	if err != nil {
		return err
	}
	if err := d.verify(ctx, sent); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nThe inbox holds all %d messages, once each and in order. Stopping everything.\n", len(sent))
	return nil
}

func (d *demo) connect() (*lanternpost.Client, error) {
	cfg, err := lanternpost.LoadConfig(d.NetworkFile())
	if err != nil {
		return nil, err
	}
	cfg.MemoryOnly = true
	link := netem.NewLink(d.Plan.Healthy(demoClient).Link, d.Atlas.Geography(demoClient, scenario.Client))
	*rig.Of(&cfg) = rig.Hooks{Listen: netip.AddrPortFrom(loopback, 0), WrapSocket: link.WrapSocket, NoTunnel: true, OnCircuit: func(_ string, c *client.Conn) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.circuit = c
	}}
	return lanternpost.New(cfg)
}

func (d *demo) converse(ctx context.Context) (sent []string, err error) {
	you, err := d.connect()
	if err != nil {
		return nil, err
	}
	defer you.Close()
	stream, err := you.OpenStream(d.Atlas.Inboxes[demoInbox])
	if err != nil {
		return nil, err
	}
	if _, err := stream.Waiting(ctx); err != nil {
		return nil, err
	}
	path := d.latest().Path()
	fmt.Fprintf(d.out, "\nYour circuit runs from %s over %d middles to %s.\n", d.host(path.Entry.ID).Name, len(path.Legs), d.host(path.Exit.ID).Name)
	for number := 1; number <= demoMessages; number++ {
		body := fmt.Sprintf("message %d", number)
		if number%2 == 0 {
			body += strings.Repeat(".", demoPhoto-len(body))
		}
		began := time.Now()
		delivery, err := stream.Send(ctx, []byte(body))
		if err == nil && number == demoMessages/2+1 {
			err = d.killBusiestMiddle()
		}
		if err == nil {
			err = delivery.Wait(ctx)
		}
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(d.out, "  receipt %2d: %6d bytes saved after %4d ms\n", delivery.Number(), len(body), time.Since(began).Milliseconds())
		sent = append(sent, body)
		if number == demoMessages-1 {
			d.awaitReplacement(ctx)
		}
	}
	d.showSplit("at the end")
	return sent, nil
}

func (d *demo) latest() *client.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.circuit
}

func (d *demo) host(id keys.ID) scenario.Host { return d.Plan.Hosts[d.hosts[id]] }

func (d *demo) killBusiestMiddle() error {
	legs := d.showSplit("so far")
	busiest := slices.MaxFunc(legs, func(a, b client.LegStats) int { return cmp.Compare(a.CellsSent, b.CellsSent) })
	const midStream = 20 * time.Millisecond
	time.Sleep(midStream)
	fmt.Fprintf(d.out, "Killing %s, with a message on its way.\n", d.host(busiest.Middle).Name)
	d.victim = busiest.Middle
	return d.Apply(scenario.Fault{Action: scenario.Kill, Host: d.hosts[busiest.Middle]})
}

// awaitReplacement gives the client a moment to put another middle in the dead one's place.
func (d *demo) awaitReplacement(ctx context.Context) {
	pending := func(leg client.LegStats) bool { return leg.Middle == d.victim || !leg.Up }
	for limit := time.Now().Add(5 * time.Second); slices.ContainsFunc(d.latest().Legs(), pending) && time.Now().Before(limit) && ctx.Err() == nil; {
		time.Sleep(pollInterval)
	}
}

func (d *demo) showSplit(when string) []client.LegStats {
	legs, total := d.latest().Legs(), uint64(0)
	for _, leg := range legs {
		total += leg.CellsSent
	}
	fmt.Fprintf(d.out, "How the cells were split, %s:\n", when)
	for _, leg := range legs {
		h, percent, state := d.host(leg.Middle), int(100*leg.CellsSent/max(total, 1)), "down"
		if leg.Up {
			state = "up"
		}
		fmt.Fprintf(d.out, "  %-9s %3g Mbit/s  %-4s %5d cells %3d%% %s\n", h.Name, h.Mbit, state, leg.CellsSent, percent, strings.Repeat("#", percent/2))
	}
	return legs
}

// verify reads the inbox as its service would.
func (d *demo) verify(ctx context.Context, sent []string) error {
	cfg, err := inbox.LoadConfig(filepath.Join(d.Disk(demoInbox), inbox.ConfigFile))
	if err != nil {
		return err
	}
	service, err := inbox.Connect(cfg)
	if err != nil {
		return err
	}
	var held []string
	for step := (inbox.Step{}); ; {
		page, err := service.Next(ctx, "demo", step)
		if err != nil {
			return err
		}
		for _, m := range page {
			held = append(held, string(m.Body))
		}
		if step.Ack = inbox.Refs(page); len(page) > 0 {
			continue
		}
		if !slices.Equal(held, sent) {
			return errors.New("the inbox does not hold exactly what was sent")
		}
		return nil
	}
}
