package testnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
	"lanternpost/lab/testnet/plan"
)

const usualOutageCuts = 0.1

// Recipe is the command line's way to describe a plan.
type Recipe struct {
	Scenario string `arg:"" help:"A scenario's folder, or a preset: smoke, calm, peak, stall, narrow or chat."`
	Seed     uint64 `default:"1" help:"Seed of a preset, of random faults and of the keys."`

	Relays             int             `group:"Presets" help:"Number of relays."`
	Load               float64         `group:"Presets" help:"Payload as a share of the scarcest position's capacity."`
	Duration           config.Duration `group:"Presets" help:"Time until the last send."`
	Users              int             `group:"Presets" help:"Number of users. Each client host then draws its own traffic."`
	Clients            int             `group:"Presets" help:"Number of client hosts (default: one for 75 users)."`
	Inboxes            int             `group:"Presets" help:"Number of inboxes (default: 4)."`
	Peers              int             `group:"Presets" help:"Add an inbox that is replicated on this many machines in three zones. It takes the cold users' chat."`
	PeersChat          float64         `group:"Presets" help:"The share of the other users' chat that it takes."`
	PeersFiles         float64         `group:"Presets" help:"The share of the attachments that it takes."`
	Authorities        int             `group:"Presets" help:"Number of authorities (default: 4)."`
	SmallPerAttachment int             `group:"Presets" help:"Small messages for each attachment (default: 32)."`
	Median             config.Rate     `group:"Presets" help:"The median relay's link (default: 9Mbit/s)."`
	Join               int             `group:"Presets" help:"Let this many idle gigabit relays join after a quarter of the run. A lower --median slows them in proportion."`
	JoinAt             config.Duration `group:"Presets" help:"Let them join at this time instead."`
	Halve              bool            `group:"Presets" help:"Halve a tenth of the relays' capacity for the third quarter of the run."`
	Surge              float64         `group:"Presets" help:"Add this much load in the last quarter of the run."`
	SurgeFor           config.Duration `group:"Presets" help:"Begin the surge at the steady start's end instead, and end it after this long."`
	SurgeChat          bool            `group:"Presets" help:"Make the surge of small messages only."`
	Stairs             int             `group:"Presets" help:"Add the surge in this many equal stairs instead, from the steady start's end on, to find the most that is carried."`
	SurgeAt            config.Duration `group:"Presets" help:"Begin the surge, or its stairs, at this time instead."`
	Steady             config.Duration `group:"Presets" help:"Leave this much of the start out of the run's quarters, so that its events come later."`
	ChatFirst          config.Duration `group:"Presets" help:"Send only small messages for this much of the steady start."`
	ChatLoad           float64         `group:"Presets" help:"The load in that time."`
	Ramp               config.Duration `group:"Presets" help:"Then climb to the load for this much of the steady start, through five, six and seven eighths of it."`

	Faults     int             `group:"Faults" help:"Add this many random faults."`
	FaultKinds []string        `group:"Faults" default:"relay,client,destination,authority" enum:"relay,client,destination,authority" help:"Kinds of host that random faults strike."`
	InboxDisks bool            `group:"Faults" help:"Let random faults take an inbox's disk."`
	Outage     config.Duration `group:"Faults" help:"In mid-run, pause a quarter of the middles and cut off some machines and a zone of the replicated inbox for this long, and kill an authority."`
	OutageAt   config.Duration `group:"Faults" help:"Begin the outage at this time instead."`
	OutageCuts *float64        `group:"Faults" help:"The share of the machines that the outage cuts off (default: 0.1)."`

	Epoch           config.Duration `default:"20s" help:"Length of an epoch."`
	ProbeInterval   config.Duration `help:"Least time between drills (default: 1h, or an epoch if relays join)."`
	ProbeRate       config.Rate     `help:"Each authority's link, in place of the scenario's."`
	SpareWeights    bool            `help:"As a control, weigh relays by the capacity that was spare in the last epoch."`
	Lanes           int             `help:"Spread the legs between two relays over this many links, as sparse as in a network so many times larger."`
	Bundles         bool            `help:"Carry datagrams between machines in bundles, which needs Linux and an MTU of 60,000."`
	BundleTCP       bool            `name:"bundle-tcp" help:"Carry TCP to the inboxes in the bundles too, which needs root."`
	LargeSegments   bool            `help:"Give exits' TCP segments of 4.9 kB, if the MTU allows."`
	BelieveFounders bool            `help:"Found the network on the relays' word. Later drills measure them."`
	Turnover        config.Duration `help:"Mean time after which each stream moves to a new circuit."`
	WarmUp          config.Duration `help:"Time over which the warm streams open (default: up to 8s)."`
	Drain           config.Duration `default:"30s" help:"Time after the last send in which answers still count."`
}

// Plan makes the plan for some machines. Relays of the rate alone or more, if it is not 0, get one each.
func (r Recipe) Plan(machines Machines, alone config.Rate) (*plan.Plan, error) {
	settings := plan.Settings{
		Name: filepath.Base(r.Scenario), Seed: r.Seed, Machines: len(machines), Cores: machines, AloneMbit: float64(alone) / 1e6,
		Epoch: r.Epoch, Drain: r.Drain, Turnover: r.Turnover, WarmUp: r.WarmUp, SpareWeights: r.SpareWeights, Lanes: r.Lanes, Bundles: r.Bundles,
		BundleTCP: r.BundleTCP, LargeSegments: r.LargeSegments, BelieveFounders: r.BelieveFounders,
	}
	s, err := r.scenario(&settings)
	if err != nil {
		return nil, err
	}
	if r.ProbeRate > 0 {
		for _, authority := range s.OfKind(scenario.Authority) {
			s.Hosts[authority].Mbit = float64(r.ProbeRate) / 1e6
		}
	}
	p, err := plan.New(s, settings)
	if err != nil {
		return nil, err
	}
	p.ProbeInterval = cmp.Or(r.ProbeInterval, usualProbeInterval(p))
	times := r.params()
	times.Duration = p.Length()
	cuts := *cmp.Or(r.OutageCuts, new(usualOutageCuts))
	if r.OutageAt < 0 || time.Duration(r.OutageAt) >= p.Length() && r.OutageAt > 0 || !(cuts >= 0 && cuts <= 1) || r.Outage == 0 && (r.OutageAt > 0 || r.OutageCuts != nil && cuts > 0) {
		return nil, errors.New("an outage needs a length, must begin within the scenario, and cuts off a share of the machines from 0 to 1")
	}
	if r.Outage > 0 {
		p.AddOutage(r.outageTime(times), time.Duration(r.Outage), cuts)
	}
	p.Phases = r.phases(times)
	storm := plan.Storm{Count: r.Faults, InboxDisks: r.InboxDisks}
	for _, kind := range r.FaultKinds {
		storm.Kinds = append(storm.Kinds, scenario.Kind(kind))
	}
	return p, p.AddStorm(storm)
}

// usualProbeInterval makes drills as rare as in a real network, unless a relay joins, which only a drill can list.
func usualProbeInterval(p *plan.Plan) config.Duration {
	if slices.ContainsFunc(p.OfKind(scenario.Relay), p.Joins) {
		return p.Epoch
	}
	return config.Duration(time.Hour)
}

func (r Recipe) outageTime(times generate.Params) time.Duration {
	return cmp.Or(time.Duration(r.OutageAt), times.AfterQuarters(2))
}

// phases names the parts of a run that has more than one.
func (r Recipe) phases(times generate.Params) (phases []plan.Phase) {
	const recovery = 10 * time.Second
	type event struct {
		name        string
		from, until time.Duration // a recovery follows, if it ends
	}
	events := []event{{name: "chat only"}}
	for i, from := range times.RampTimes() {
		events = append(events, event{name: fmt.Sprint("ramp ", i+1), from: from})
	}
	events = append(events, event{name: "steady", from: times.ChatFirst + times.Ramp})
	if r.Join > 0 {
		events = append(events, event{name: "joins", from: times.JoinTime()})
	}
	if at := r.outageTime(times); r.Outage > 0 {
		events = append(events, event{plan.Outage, max(at-plan.FaultLead, 0), at + time.Duration(r.Outage)})
	}
	for stair, from := range times.SurgeTimes() {
		if r.Stairs > 0 {
			events = append(events, event{name: fmt.Sprint(plan.Stair, stair+1), from: from})
		} else if r.Surge > 0 {
			events = append(events, event{name: "surge", from: from})
		}
	}
	if r.SurgeFor > 0 {
		events[len(events)-1].until = times.SurgeEnd()
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.from, b.from) })

	begin := func(name string, from time.Duration) {
		phases = slices.DeleteFunc(phases, func(earlier plan.Phase) bool { return time.Duration(earlier.From) >= from })
		if from < times.Duration {
			phases = append(phases, plan.Phase{Name: name, From: config.Duration(from)})
		}
	}
	for _, e := range events {
		if begin(e.name, e.from); e.until > 0 {
			begin(plan.Recovery, e.until)
			begin(plan.Recovered, e.until+recovery)
		}
	}
	if len(phases) < 2 {
		return nil
	}
	return phases
}

// params holds the presets' flags.
func (r Recipe) params() generate.Params {
	return generate.Params{
		Relays: r.Relays, Load: r.Load, Duration: time.Duration(r.Duration), Users: r.Users, Clients: r.Clients,
		Destinations: r.Inboxes, Authorities: r.Authorities, SmallPerAttachment: r.SmallPerAttachment,
		MedianMbit: float64(r.Median) / 1e6, Joiners: r.Join, Halve: r.Halve, Surge: r.Surge, Stairs: r.Stairs, Steady: time.Duration(r.Steady),
		ChatFirst: time.Duration(r.ChatFirst), ChatLoad: r.ChatLoad, SurgeFor: time.Duration(r.SurgeFor), SurgeChat: r.SurgeChat,
		Peers: r.Peers, PeersChat: r.PeersChat, PeersFiles: r.PeersFiles,
		Ramp: time.Duration(r.Ramp), JoinAt: time.Duration(r.JoinAt), SurgeAt: time.Duration(r.SurgeAt),
	}
}

func (r Recipe) scenario(settings *plan.Settings) (*scenario.Scenario, error) {
	given := r.params()
	if info, err := os.Stat(r.Scenario); err == nil && info.IsDir() {
		if given != (generate.Params{}) {
			return nil, fmt.Errorf("%s is a folder, which fixes its hosts and traffic, so it takes none of the presets' flags", r.Scenario)
		}
		return scenario.Read(r.Scenario, scenario.TestnetActions...)
	}
	preset, known := generate.Presets[strings.ToLower(r.Scenario)]
	if !known {
		return nil, fmt.Errorf("%q is neither a scenario's folder nor one of the presets smoke, calm, peak, stall, narrow and chat", r.Scenario)
	}
	given.Seed, given.Stall, given.Narrow, given.ChatOnly = r.Seed, preset.Stall, preset.Narrow, preset.ChatOnly
	given.Relays, given.Load, given.Duration = cmp.Or(given.Relays, preset.Relays), cmp.Or(given.Load, preset.Load), cmp.Or(given.Duration, preset.Duration)
	if r.Users == 0 && settings.Machines == 1 {
		return generate.Scenario(given) // the same as the referee's
	}
	settings.Crowd = &given
	return generate.Network(given)
}
