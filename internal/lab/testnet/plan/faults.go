package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/scenario"
)

// An episode is a fault, and the action that ends it.
type episode struct{ begin, end scenario.Action }

var episodes = []episode{
	{scenario.Kill, scenario.Restart},
	{scenario.Restart, ""},
	{scenario.Pause, scenario.Resume},
	{scenario.Cut, scenario.Heal},
	{scenario.CutIn, scenario.Heal},
	{scenario.CutOut, scenario.Heal},
	{scenario.Loss, scenario.Loss},
	{scenario.Reorder, scenario.Reorder},
	{scenario.Cap, scenario.Cap},
	{scenario.Backup, scenario.Restore},
	{scenario.Kill, scenario.Wipe},
}

func (e episode) losesDisk() bool { return e.end == scenario.Restore || e.end == scenario.Wipe }

const (
	shortestEpisode = 300 * time.Millisecond
	longestEpisode  = 8 * time.Second
	// An authority that lost its disk counts against f for this long afterwards.
	catchUp = 20 * time.Second
)

// Storm asks for random faults.
type Storm struct {
	Count int
	Kinds []scenario.Kind // the kinds of host to strike
	// InboxDisks lets inboxes lose their only disk, and with it what they acknowledged.
	InboxDisks bool
}

// AddStorm draws faults from the plan's seed. Each ends by the last send, and a host
// has one at a time. Relays get half of them.
func (p *Plan) AddStorm(storm Storm) error {
	var decks [][]int
	for _, kind := range storm.Kinds {
		if hosts := p.OfKind(kind); kind == scenario.Relay {
			decks = append(decks, hosts, hosts, hosts)
		} else if len(hosts) > 0 {
			decks = append(decks, hosts)
		}
	}
	rng, busy := rand.New(rand.NewPCG(p.Seed, 4)), map[int][]span{}
	var amnesia []span
	tolerated := consensus.Faulty(len(p.OfKind(scenario.Authority)))
	for drawn, tries := 0, 0; drawn < storm.Count; tries++ {
		if len(decks) == 0 || p.Length() < time.Second || tries > 100*storm.Count {
			return fmt.Errorf("there is room for only %d faults; add hosts or time", drawn)
		}
		deck := decks[rng.IntN(len(decks))]
		host, e, when := deck[rng.IntN(len(deck))], episodes[rng.IntN(len(episodes))], p.drawSpan(rng)
		kind := p.Hosts[host].Kind
		if overlaps(busy[host], when) > 0 || p.Joins(host) || e.losesDisk() && kind == scenario.Destination && !storm.InboxDisks {
			continue
		}
		if e.losesDisk() && kind == scenario.Authority {
			lost := span{when.to, when.to + catchUp}
			if overlaps(amnesia, lost) >= tolerated {
				continue
			}
			amnesia = append(amnesia, lost)
		}
		busy[host] = append(busy[host], when)
		p.addEpisode(rng, host, e, when)
		drawn++
	}
	slices.SortStableFunc(p.Faults, byTime)
	return nil
}

func (p *Plan) drawSpan(rng *rand.Rand) span {
	ratio := float64(longestEpisode) / float64(shortestEpisode)
	length := min(time.Duration(float64(shortestEpisode)*math.Pow(ratio, rng.Float64())), p.Length()/2)
	from := time.Duration(rng.Int64N(int64(p.Length() - length)))
	return span{from.Truncate(time.Millisecond), (from + length).Truncate(time.Millisecond)}
}

func overlaps(spans []span, s span) (n int) {
	for _, other := range spans {
		if other.from <= s.to && s.from <= other.to {
			n++
		}
	}
	return n
}

func (p *Plan) addEpisode(rng *rand.Rand, host int, e episode, when span) {
	h := p.Hosts[host]
	var during, after float64
	switch e.begin {
	case scenario.Loss:
		during, after = float64(2+rng.IntN(29)), h.LossPercent
	case scenario.Reorder:
		during = float64(5 + rng.IntN(46))
	case scenario.Cap:
		during, after = max(math.Round(h.Mbit*100/float64(4+rng.IntN(17)))/100, 0.01), h.Mbit
	}
	p.Faults = append(p.Faults, scenario.Fault{At: when.from, Action: e.begin, Host: host, Value: during})
	if e.end != "" {
		p.Faults = append(p.Faults, scenario.Fault{At: when.to, Action: e.end, Host: host, Value: after})
	}
}

// AddOutage, in the middle of the run, pauses a quarter of the middle-only relays and
// cuts off a tenth of the machines, both for length, and kills an authority for good.
// The machines that it cuts off hold no authority.
func (p *Plan) AddOutage(length time.Duration) {
	rng := rand.New(rand.NewPCG(p.Seed, 5))
	when := span{p.Length() / 2, p.Length()/2 + length}
	authorities := p.OfKind(scenario.Authority)
	machines := slices.DeleteFunc(rng.Perm(p.Machines), func(machine int) bool {
		return slices.ContainsFunc(authorities, func(host int) bool { return p.Placement[host] == machine })
	})
	machines = machines[:min(len(machines), p.Machines/10)]
	middles := 0
	for host, h := range p.Hosts {
		if slices.Contains(machines, p.Placement[host]) {
			p.addEpisode(rng, host, episode{scenario.Cut, scenario.Heal}, when)
		}
		if h.Kind == scenario.Relay && !h.Entry && !h.Exit && !p.Joins(host) {
			middles++
			if middles%4 == 1 {
				p.addEpisode(rng, host, episode{scenario.Pause, scenario.Resume}, when)
			}
		}
	}
	p.addEpisode(rng, authorities[rng.IntN(len(authorities))], episode{begin: scenario.Kill}, when)
	slices.SortStableFunc(p.Faults, byTime)
}

func byTime(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) }
