package replay

import (
	"fmt"
	"time"
)

// crowdRecovery is how long a crowd may take to clear its backlog and return to normal waits.
const crowdRecovery = 30 * time.Second

// crowd returns hundreds of users on lines with room to spare, and the shortages that strike
// them all at once. No relay dies, so nothing here is an excuse for ending a circuit.
func (d draw) crowd(seed uint64) Config {
	const from, longest = 5 * time.Second, 20 * time.Second
	const until = from + longest
	during := func() (time.Duration, time.Duration) {
		length := d.span(2*time.Second, longest)
		start := from + d.before(longest-length+time.Millisecond)
		return start, start + length
	}
	users, perSecond := int(d.between(300, 800)), d.between(60, 150)
	gap, end := time.Duration(float64(users)/perSecond*float64(time.Second)), until+crowdRecovery+5*time.Second
	flows := []Flow{
		{Users: users, Bytes: int(d.between(100, 2000)), ReplyBytes: 100, Gap: gap, To: end},
		{Users: 4, Bytes: 200e3, Gap: 10 * time.Second, To: until},
	}
	if surgeFrom, surgeTo := during(); d.IntN(2) == 0 {
		flows = append(flows, Flow{Users: users / 2, Bytes: int(d.between(100, 3000)), Gap: gap / 4, From: surgeFrom, To: surgeTo, Cold: d.IntN(2) == 0})
	}
	network := Small{
		Entries: 3 + d.IntN(3), Exits: 2 + d.IntN(3), Middles: 8 + d.IntN(16), Clients: 4, Mbit: 50,
		OneWay: d.span(5*time.Millisecond, 60*time.Millisecond), Seed: seed,
	}
	config := Config{Scenario: network.With(flows...), Seed: seed, CalmFrom: until + crowdRecovery, Drain: time.Minute, Echoes: 3}
	// The ends' processors are never idle, so work that a shortage makes would outlast it.
	usual := time.Duration(float64(min(network.Entries, network.Exits)) / perSecond * float64(15*time.Millisecond)).Truncate(time.Microsecond)
	config.Changes = []string{fmt.Sprintf("0s entry*,exit* cpu=%v", usual)}
	slow := func() string { return fmt.Sprintf(" cpu=%v", d.span(4*usual, 12*usual)) }
	// Each host is in one shortage, since two that overlap would not be undone cleanly.
	ends := d.pick("entry*,exit*"+slow(), fmt.Sprintf("exit0 cpu=%v sockbuf=100", d.span(12*usual, 100*usual)))
	shortages := []string{
		ends, "middle*" + slow(), "client0,client1" + slow(), "destination0 " + d.pick("kill", "kill", "pause"),
	}
	for _, i := range d.Perm(len(shortages))[:1+d.IntN(2)] {
		start, stop := during()
		config.Changes = append(config.Changes, fmt.Sprintf("%v-%v %s", start, stop, shortages[i]))
	}
	if start, stop := during(); d.IntN(2) == 0 {
		config.Changes = append(config.Changes, fmt.Sprintf("%v-%v %s pause", start, stop, d.pick("exit0", "entry0", "exit*")))
	}
	return config
}
