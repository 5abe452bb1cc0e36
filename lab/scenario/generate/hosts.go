package generate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/lab/scenario"
)

const (
	medianRelayMbit  = 9
	fastestRelayMbit = 1000
	relayLogSigma    = 1.5
	homeRelayMbit    = 10 // slower relays are on home lines, which lose packets
)

var regions = []string{"europe", "us-east", "us-west", "asia"}

// zones are the replicated inbox's sites, all in the first region.
var zones = []string{"east", "west", "north"}

// peersPerService is how many of the replicated inbox's machines one process of its service keeps up with.
const peersPerService = 3

// oneWayMillis[i][j] is the delay between regions[i] and regions[j], for j <= i.
var oneWayMillis = [][]int{{10}, {42, 8}, {72, 33, 8}, {100, 95, 60, 20}}

// regionDeck holds the regions in proportion to their share of hosts.
var regionDeck = []int{0, 0, 0, 0, 0, 1, 1, 1, 2, 3}

func delays() []scenario.Delay {
	var all []scenario.Delay
	for i, row := range oneWayMillis {
		for j, millis := range row {
			all = append(all, scenario.Delay{From: regions[j], To: regions[i], OneWay: time.Duration(millis) * time.Millisecond})
		}
	}
	return all
}

func addHosts(s *scenario.Scenario, rng *rand.Rand, p Params) {
	relays := p.Relays
	// Regions are dealt from a shuffled deck, so every ten hosts have the full mix.
	var hand []int
	deal := func() string {
		if len(hand) == 0 {
			hand = rng.Perm(len(regionDeck))
		}
		card := hand[0]
		hand = hand[1:]
		return regions[regionDeck[card]]
	}
	add := func(kind scenario.Kind, number int, h scenario.Host) {
		h.Kind, h.Name = kind, fmt.Sprintf("%s%d", kind, number)
		s.Hosts = append(s.Hosts, h)
	}
	for rank := range relays {
		h := scenario.Host{Mbit: relayMbit(rank, relays, p.MedianMbit), Region: deal(), Entry: rank < relays/2, Exit: rank%4 == 1}
		if h.Mbit < homeRelayMbit {
			h.LossPercent = float64(10+rng.IntN(41)) / 100
		}
		add(scenario.Relay, rank, h)
	}
	for i := range p.Clients {
		add(scenario.Client, i, scenario.Host{Mbit: 1000, Region: deal()})
	}
	for i := range p.Destinations {
		add(scenario.Destination, i, scenario.Host{Mbit: 10000, Region: regions[i%2]})
	}
	for i := range p.Peers {
		add(scenario.Destination, p.Destinations+i, scenario.Host{Mbit: 10000, Region: regions[0], Zone: zones[i%len(zones)]})
	}
	for i := range p.Peers / peersPerService {
		add(scenario.Service, i, scenario.Host{Mbit: 10000, Region: regions[0]})
	}
	for i := range p.Authorities {
		add(scenario.Authority, i, scenario.Host{Mbit: 1000, Region: regions[i%2]})
	}
}

// relayMbit is the log-normal quantile for a relay's rank, fastest first.
func relayMbit(rank, relays int, median float64) float64 {
	quantile := 1 - (float64(rank)+0.5)/float64(relays)
	z := math.Sqrt2 * math.Erfinv(2*quantile-1)
	mbit := median * math.Exp(relayLogSigma*z)
	return math.Round(min(max(mbit, 1), fastestRelayMbit)*10) / 10
}
