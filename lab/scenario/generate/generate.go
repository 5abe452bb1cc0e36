// Package generate makes the public scenarios from a seed.
package generate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/lab/scenario"
)

// Params sizes a scenario.
type Params struct {
	Seed     uint64        `json:"seed"`
	Relays   int           `json:"relays"`
	Load     float64       `json:"load"` // payload as a share of the bottleneck position's capacity
	Duration time.Duration `json:"duration_ns"`
	Stall    bool          `json:"stall,omitempty"`     // a quarter of the middle-only relays fail mid-run
	Narrow   bool          `json:"narrow,omitempty"`    // a third of the relays share trunks that narrow mid-run
	ChatOnly bool          `json:"chat_only,omitempty"` // there are no attachments

	// Zero means what the public scenarios have.
	Users              int     `json:"users,omitempty"`
	Clients            int     `json:"clients,omitempty"`
	Destinations       int     `json:"destinations,omitempty"`
	Authorities        int     `json:"authorities,omitempty"`
	SmallPerAttachment int     `json:"small_per_attachment,omitempty"`
	MedianMbit         float64 `json:"median_mbit,omitempty"` // of the relays

	// Peers, if set, adds an inbox that is replicated on so many machines in three zones. It takes the cold
	// users' chat, PeersChat of the other users' chat, and PeersFiles of the attachments.
	Peers      int     `json:"peers,omitempty"`
	PeersChat  float64 `json:"peers_chat,omitempty"`
	PeersFiles float64 `json:"peers_files,omitempty"`

	Joiners int     `json:"joiners,omitempty"` // idle gigabit relays that join after a quarter of the run
	Halve   bool    `json:"halve,omitempty"`   // a tenth of the capacity is halved for the third quarter
	Surge   float64 `json:"surge,omitempty"`   // load that is added in the last quarter
	// Stairs, if set, adds the surge in so many equal parts instead, evenly from the steady start's end on.
	Stairs int `json:"stairs,omitempty"`
	// SurgeFor, if set, begins the surge at the steady start's end, and ends it after this long.
	SurgeFor  time.Duration `json:"surge_for_ns,omitempty"`
	SurgeChat bool          `json:"surge_chat,omitempty"` // the surge has no attachments
	// Steady is a time at the start that the quarters and halves above leave out.
	Steady time.Duration `json:"steady_ns,omitempty"`
	// JoinAt and SurgeAt, if set, are when the joiners come and the surge begins, whatever is said above.
	JoinAt  time.Duration `json:"join_at_ns,omitempty"`
	SurgeAt time.Duration `json:"surge_at_ns,omitempty"`
	// ChatFirst is a part of the steady start which has only small messages, at ChatLoad.
	ChatFirst time.Duration `json:"chat_first_ns,omitempty"`
	ChatLoad  float64       `json:"chat_load,omitempty"`
	// Ramp is the part after that, in whose thirds the load is five, six and seven eighths of Load.
	Ramp time.Duration `json:"ramp_ns,omitempty"`
}

// RampTimes returns when the load rises. Each time but the first adds an eighth of Load, and the last makes it whole.
func (p Params) RampTimes() []time.Duration {
	if p.Ramp == 0 {
		return []time.Duration{p.ChatFirst}
	}
	return []time.Duration{p.ChatFirst, p.ChatFirst + p.Ramp/3, p.ChatFirst + 2*p.Ramp/3, p.ChatFirst + p.Ramp}
}

// AfterQuarters is the time at which so many quarters of the run's eventful part have passed.
func (p Params) AfterQuarters(quarters int) time.Duration {
	return p.Steady + (p.Duration-p.Steady)*time.Duration(quarters)/4
}

// JoinTime returns when the joiners come.
func (p Params) JoinTime() time.Duration { return cmp.Or(p.JoinAt, p.AfterQuarters(1)) }

// SurgeTimes returns when each part of the surge begins.
func (p Params) SurgeTimes() (times []time.Duration) {
	if p.Stairs == 0 && p.SurgeFor == 0 {
		return []time.Duration{cmp.Or(p.SurgeAt, p.AfterQuarters(3))}
	}
	parts, from := max(p.Stairs, 1), cmp.Or(p.SurgeAt, p.Steady)
	for part := range parts {
		times = append(times, from+(p.SurgeEnd()-from)*time.Duration(part)/time.Duration(parts))
	}
	return times
}

// SurgeEnd returns when the whole surge ends.
func (p Params) SurgeEnd() time.Duration {
	if p.SurgeFor == 0 {
		return p.Duration
	}
	return cmp.Or(p.SurgeAt, p.Steady) + p.SurgeFor
}

func (p Params) withDefaults() Params {
	p.Users = cmp.Or(p.Users, p.Relays*usersPerRelay)
	p.Clients = cmp.Or(p.Clients, (p.Users+usersPerClient-1)/usersPerClient)
	p.Destinations, p.Authorities = cmp.Or(p.Destinations, 4), cmp.Or(p.Authorities, 4)
	p.MedianMbit = cmp.Or(p.MedianMbit, medianRelayMbit)
	p.SmallPerAttachment = cmp.Or(p.SmallPerAttachment, smallPerAttachment)
	return p
}

// Presets are the public scenarios.
var Presets = map[string]Params{
	"smoke":  {Seed: 1, Relays: 12, Load: 0.1, Duration: 8 * time.Second},
	"calm":   {Seed: 1, Relays: 60, Load: 0.2, Duration: time.Minute},
	"peak":   {Seed: 1, Relays: 60, Load: 0.5, Duration: time.Minute},
	"stall":  {Seed: 1, Relays: 60, Load: 0.5, Duration: time.Minute, Stall: true},
	"narrow": {Seed: 1, Relays: 60, Load: 0.5, Duration: time.Minute, Narrow: true},
	"chat":   {Seed: 1, Relays: 60, Load: 0.4, Duration: 30 * time.Second, ChatOnly: true},
}

const (
	usersPerRelay  = 25
	usersPerClient = 75
	maxStairs      = 20
)

// Scenario makes the scenario that p describes. The network and the users depend
// only on Seed and Relays, so a load sweep changes nothing but the messages.
func Scenario(p Params) (*scenario.Scenario, error) {
	s, err := Network(p)
	if err != nil {
		return nil, err
	}
	addTraffic(s, rand.New(rand.NewPCG(p.Seed, 2)), s.OfKind(scenario.Client), p.withDefaults())
	return s, nil
}

// Network is Scenario without the streams and the sends.
func Network(p Params) (*scenario.Scenario, error) {
	if p.Relays < 8 || !(p.Load > 0) || p.Duration < time.Second {
		return nil, errors.New("a scenario needs 8 relays or more, a load above 0 and a second or more")
	}
	p = p.withDefaults()
	if min(p.Clients, p.Destinations, p.Authorities, p.SmallPerAttachment) < 1 || p.Users < p.Clients {
		return nil, errors.New("a scenario needs a host of each kind, small messages, and a user for each client host")
	}
	if !(p.MedianMbit > 0) || p.Joiners < 0 || !(p.Surge >= 0) {
		return nil, errors.New("a scenario's median rate, joining relays and surge cannot be negative")
	}
	if p.Peers != 0 && p.Peers < len(zones) || !(min(p.PeersChat, p.PeersFiles) >= 0 && max(p.PeersChat, p.PeersFiles) <= 1) || p.Peers == 0 && p.PeersChat+p.PeersFiles > 0 {
		return nil, errors.New("a replicated inbox needs three machines or more, and takes shares of the traffic from 0 to 1")
	}
	if p.Stairs < 0 || p.Stairs > maxStairs {
		return nil, fmt.Errorf("a surge has at most %d stairs", maxStairs)
	}
	if p.Steady < 0 || p.Steady >= p.Duration {
		return nil, errors.New("a scenario's steady start must be shorter than the scenario")
	}
	if min(p.JoinAt, p.SurgeAt) < 0 || max(p.JoinAt, p.SurgeAt) >= p.Duration || p.JoinAt > 0 && p.Joiners == 0 || p.SurgeAt > 0 && p.Surge == 0 {
		return nil, errors.New("a time to join needs relays that join, a time to surge needs a load, and both must be within the scenario")
	}
	if p.SurgeFor < 0 || p.SurgeEnd() > p.Duration || p.Surge == 0 && (p.SurgeFor > 0 || p.SurgeChat) {
		return nil, errors.New("a surge needs a load, and must end within the scenario")
	}
	if p.ChatFirst < 0 || p.ChatFirst > p.Steady || !(p.ChatLoad >= 0) || (p.ChatFirst > 0) != (p.ChatLoad > 0) {
		return nil, errors.New("a start with only small messages needs both a length and a load, and must fit in the steady start")
	}
	if p.Ramp < 0 || p.ChatFirst+p.Ramp > p.Steady {
		return nil, errors.New("a ramp must fit in the steady start")
	}
	s := &scenario.Scenario{Delays: delays()}
	addHosts(s, rand.New(rand.NewPCG(p.Seed, 1)), p)
	if p.Stall {
		addStall(s, rand.New(rand.NewPCG(p.Seed, 3)), p.Duration)
	}
	if p.Narrow {
		addNarrowing(s, p)
	}
	if p.Halve {
		addHalving(s, rand.New(rand.NewPCG(p.Seed, 6)), p)
	}
	addJoiners(s, p)
	return s, nil
}

// Share returns the network with one client host's part of the users and the load.
// Each part is drawn by itself, so no process holds the traffic of a large network.
func Share(network *scenario.Scenario, p Params, client int) *scenario.Scenario {
	p = p.withDefaults()
	clients := network.OfKind(scenario.Client)
	parts := float64(len(clients))
	p.Load, p.Surge, p.ChatLoad = p.Load/parts, p.Surge/parts, p.ChatLoad/parts
	p.Users = (p.Users + len(clients) - 1 - slices.Index(clients, client)) / len(clients)
	s := &scenario.Scenario{Hosts: network.Hosts, Delays: network.Delays, Faults: network.Faults, Trunks: network.Trunks}
	addTraffic(s, rand.New(rand.NewPCG(p.Seed, 1<<32+uint64(client))), []int{client}, p)
	return s
}

// between draws a time in [lo, hi), in whole milliseconds.
func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return (lo + time.Duration(rng.Int64N(int64(hi-lo)))).Truncate(time.Millisecond)
}

func logUniform(rng *rand.Rand, lo, hi float64) int {
	return int(lo * math.Pow(hi/lo, rng.Float64()))
}
