package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/lab/fault"
	"lanternpost/lab/scenario"
)

var episodes = []fault.Kind{
	{Begin: scenario.Kill, End: scenario.Restart},
	{Begin: scenario.Restart},
	{Begin: scenario.Pause, End: scenario.Resume},
	{Begin: scenario.Cut, End: scenario.Heal},
	{Begin: scenario.CutIn, End: scenario.Heal},
	{Begin: scenario.CutOut, End: scenario.Heal},
	{Begin: scenario.Loss, End: scenario.Loss},
	{Begin: scenario.Reorder, End: scenario.Reorder},
	{Begin: scenario.Cap, End: scenario.Cap},
	{Begin: scenario.Backup, End: scenario.Restore},
	{Begin: scenario.Kill, End: scenario.Wipe},
}

const (
	shortestEpisode = 300 * time.Millisecond
	longestEpisode  = 8 * time.Second
)

// Storm asks for random faults.
type Storm struct {
	Count int
	Kinds []scenario.Kind // the kinds of host to strike
	// InboxDisks lets inboxes lose their only disk, and with it what they acknowledged.
	InboxDisks bool
}

// AddStorm draws faults from the plan's seed. Each ends by the last send, and a host
// has one at a time. Relays get half of them, and the replicated inbox none.
func (p *Plan) AddStorm(storm Storm) error {
	var decks [][]int
	for _, kind := range storm.Kinds {
		if hosts := p.OfKind(kind); kind == scenario.Relay {
			decks = append(decks, hosts, hosts, hosts)
		} else if len(hosts) > 0 {
			decks = append(decks, hosts)
		}
	}
	rng := rand.New(rand.NewPCG(p.Seed, 4))
	err := fault.Storm{
		Count: storm.Count, Length: p.Length(), Decks: decks, Kinds: episodes, Authorities: p.OfKind(scenario.Authority),
		Lasts: func(rng *rand.Rand) time.Duration {
			return time.Duration(float64(shortestEpisode) * math.Pow(float64(longestEpisode)/float64(shortestEpisode), rng.Float64()))
		},
		Allow: func(e fault.Episode) bool {
			return !p.Joins(e.Host) && p.Hosts[e.Host].Zone == "" && (storm.InboxDisks || !e.LosesDisk() || p.Hosts[e.Host].Kind != scenario.Destination)
		},
	}.Draw(rng, func(e fault.Episode) { p.addEpisode(rng, e) })
	slices.SortStableFunc(p.Faults, byTime)
	return err
}

func (p *Plan) addEpisode(rng *rand.Rand, e fault.Episode) {
	h := p.Hosts[e.Host]
	var during, after float64
	switch e.Begin {
	case scenario.Loss:
		during, after = float64(2+rng.IntN(29)), h.LossPercent
	case scenario.Reorder:
		during = float64(5 + rng.IntN(46))
	case scenario.Cap:
		during, after = max(math.Round(h.Mbit*100/float64(4+rng.IntN(17)))/100, 0.01), h.Mbit
	}
	p.Faults = append(p.Faults, scenario.Fault{At: e.From, Action: e.Begin, Host: e.Host, Value: during})
	if e.End != "" {
		p.Faults = append(p.Faults, scenario.Fault{At: e.To, Action: e.End, Host: e.Host, Value: after})
	}
}

// AddOutage pauses a quarter of the middle-only relays and cuts off a share of the
// machines, both for length, and kills an authority for good. The machines that it cuts off hold no authority, peer or service.
// For as long, the zone that has the replicated inbox's address falls silent, and then it starts anew.
func (p *Plan) AddOutage(at, length time.Duration, share float64) {
	rng := rand.New(rand.NewPCG(p.Seed, 5))
	strike := func(host int, begin, end scenario.Action) {
		p.addEpisode(rng, fault.Episode{Kind: fault.Kind{Begin: begin, End: end}, Host: host, From: at, To: at + length})
	}
	authorities, peers := p.OfKind(scenario.Authority), p.Peers()
	machines := slices.DeleteFunc(rng.Perm(p.Machines), func(machine int) bool {
		return slices.ContainsFunc(slices.Concat(authorities, peers, p.OfKind(scenario.Service)), func(host int) bool { return p.Placement[host] == machine })
	})
	machines = machines[:min(len(machines), int(share*float64(p.Machines)+1e-9))]
	middles := 0
	for host, h := range p.Hosts {
		if slices.Contains(machines, p.Placement[host]) {
			strike(host, scenario.Cut, scenario.Heal)
		}
		if h.Zone != "" && h.Zone == p.Hosts[peers[0]].Zone {
			strike(host, scenario.Pause, scenario.Restart)
		}
		if h.Kind == scenario.Relay && !h.Entry && !h.Exit && !p.Joins(host) {
			middles++
			if middles%4 == 1 {
				strike(host, scenario.Pause, scenario.Resume)
			}
		}
	}
	strike(authorities[rng.IntN(len(authorities))], scenario.Kill, "")
	slices.SortStableFunc(p.Faults, byTime)
}

func byTime(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) }
