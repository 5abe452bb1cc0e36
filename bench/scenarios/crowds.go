package main

import (
	"cmp"
	"time"

	"lanternpost/lab/scenario"
)

const crowdMishapAt = 20 * time.Second

// city is thousands of mostly idle streams to one inbox, all in one region, which together send
// 300 small messages a second. Its lines have room to spare, so that only a CPU can run short.
func city(b *builder, streams, entryCount, exitCount, clientCount int) (entries, exits []int, inbox int) {
	const length, perSecond = 80 * time.Second, 300
	inbox = b.OfKind(scenario.Destination)[0]
	b.regions = []string{b.Hosts[inbox].Region}
	entries, exits = b.hosts(entry, entryCount, 100), b.hosts(exit, exitCount, 100)
	b.hosts(middle, 12, 40)
	clients := b.hosts(client, clientCount, 1000)
	for range streams {
		stream := b.user(clients, 0)
		b.Streams[stream].Destination = inbox
		b.sends(stream, chat, perSecond/float64(streams), length)
	}
	return entries, exits, inbox
}

// crowdedInbox takes a city's inbox down for 5 s.
func crowdedInbox(b *builder) {
	_, _, inbox := city(b, cmp.Or(b.users, 9000), 4, 4, 4)
	b.fault(crowdMishapAt, scenario.Kill, 0, inbox)
	b.fault(crowdMishapAt+5*time.Second, scenario.Restart, 0, inbox)
}

// exitPauses stops a city's only exit for 2 s.
func exitPauses(b *builder) {
	_, exits, _ := city(b, cmp.Or(b.users, 9000), 4, 1, 4)
	b.fault(crowdMishapAt, scenario.Pause, 0, exits...)
	b.fault(crowdMishapAt+2*time.Second, scenario.Resume, 0, exits...)
}

// gateway gives all of a city's streams to one user, and restarts the only entry.
func gateway(b *builder) {
	entries, _, _ := city(b, cmp.Or(b.users, 5000), 1, 4, 1)
	for i := range b.Streams {
		b.Streams[i].User = b.Streams[0].User
	}
	b.fault(crowdMishapAt, scenario.Restart, 0, entries...)
}
