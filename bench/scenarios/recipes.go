package main

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/lab/scenario"
)

// storm is many short messages in bursts, for random faults to strike.
func storm(b *builder) {
	const length, burst = 3 * time.Minute, 16
	b.hosts(entry, 2, 50, 100)
	b.hosts(exit, 2, 50, 100)
	b.hosts(middle, 2, 20, 30, 50, 80)
	clients := b.hosts(client, 8, 1000)
	for range cmp.Or(b.users, 300) {
		stream := b.user(clients, 0)
		for at := range b.arrivals(0, length, 2) {
			for range 1 + b.rng.IntN(2*burst-1) {
				b.send(at, stream, sizes{20, 400, 0.1})
			}
		}
		b.sends(stream, attachments, 0.002, length)
	}
}

// unstalled gives each user one circuit, with uploads and chat of 100 kbit/s in all. Links
// grow with the users, and the middles' rates are the tiers' shares, so each rate is one tier.
func unstalled(b *builder) {
	const length, mbitEach = time.Minute, 0.1
	users := cmp.Or(b.users, 1200)
	total := float64(users) * mbitEach
	clients := b.hosts(client, max(users/100, 1), 1000)
	b.hosts(entry, 4, total*0.6)
	b.hosts(exit, 4, total*0.6)
	b.hosts(middle, 3, total*0.15, total*0.2, total*0.28, total*0.37)
	uploads := sizes{20e3, 500e3, 0}
	for range users {
		stream := b.user(clients, 0)
		b.sends(stream, chat, chat.perSecond(mbitEach*0.03), length)
		b.sends(stream, uploads, uploads.perSecond(mbitEach*0.97), length)
	}
}

// stalled pauses the whole fastest tier for good, and so the busiest leg of every circuit.
func stalled(b *builder) {
	unstalled(b)
	relays := b.OfKind(scenario.Relay)
	b.fault(15*time.Second, scenario.Pause, 0, relays[len(relays)-3:]...)
}

// hiccup is the first half of unstalled, in which three busy entries falter for a moment.
func hiccup(b *builder) {
	const at = 5 * time.Second
	unstalled(b)
	b.Sends = slices.DeleteFunc(b.Sends, func(s scenario.Send) bool { return s.At >= 30*time.Second })
	entries := b.OfKind(scenario.Relay)[:3]
	mbit := b.Hosts[entries[2]].Mbit
	b.fault(at, scenario.Pause, 0, entries[0], entries[1])
	b.fault(at, scenario.Cap, mbit/4, entries[2])
	b.fault(at+300*time.Millisecond, scenario.Resume, 0, entries[0])
	b.fault(at+time.Second, scenario.Resume, 0, entries[1])
	b.fault(at+time.Second, scenario.Cap, mbit, entries[2])
}

const surgeFrom, surgeTo = 20 * time.Second, 80 * time.Second

// village is 150 users on a network whose exits have 40 Mbit/s.
func village(b *builder, attachmentMbit float64, length time.Duration) {
	b.hosts(entry, 3, 20)
	b.hosts(exit, 2, 20)
	b.hosts(middle, 2, 6, 8, 11, 15)
	b.crowd(b.hosts(client, 5, 1000), 150, attachmentMbit, length)
}

// full offers just the exits' capacity, from existing users, to find the best goodput.
func full(b *builder) {
	village(b, 39, time.Minute)
	b.chunk()
}

// surge offers twice the exits' capacity for a minute, four fifths of it from new users,
// who each send a small message and an attachment. It returns the new users' hosts.
func surge(b *builder) []int {
	village(b, 15, 115*time.Second)
	newcomers := b.hosts(client, 5, 1000)
	for at := range b.arrivals(surgeFrom, surgeTo, attachments.perSecond(64)) {
		stream := b.user(newcomers, at)
		b.send(at, stream, chat)
		b.send(at, stream, attachments)
	}
	b.chunk()
	return newcomers
}

// overload's new users keep trying until they are served.
func overload(b *builder) { surge(b) }

// surgeLeaves's new users vanish when the surge ends.
func surgeLeaves(b *builder) { b.fault(surgeTo, scenario.Kill, 0, surge(b)...) }

const shortRun, mishapAt = 40 * time.Second, 10 * time.Second

// town is 150 users on a small network, with 20 Mbit/s of attachments.
func town(b *builder, entryMbits, exitMbits []float64) (entries, exits, clients []int) {
	entries, exits = b.hosts(entry, 1, entryMbits...), b.hosts(exit, 1, exitMbits...)
	b.hosts(middle, 2, 8, 11, 15, 20)
	clients = b.hosts(client, 10, 1000)
	b.crowd(clients, 150, 20, shortRun)
	return entries, exits, clients
}

var (
	severalEnds = []float64{20, 20, 20, 20}
	oneEnd      = []float64{50} // on every path
)

func plain(b *builder) { town(b, severalEnds, severalEnds) }

func lossy(b *builder) {
	_, _, clients := town(b, severalEnds, severalEnds)
	for _, host := range clients {
		b.Hosts[host].LossPercent = 2
	}
}

func gap(b *builder) {
	_, _, clients := town(b, severalEnds, severalEnds)
	for at := mishapAt; at < shortRun; at += mishapAt {
		b.fault(at, scenario.Cut, 0, clients...)
		b.fault(at+time.Second, scenario.Heal, 0, clients...)
	}
}

func entryFalls(b *builder) {
	entries, _, _ := town(b, oneEnd, severalEnds)
	b.fault(mishapAt, scenario.Cap, oneEnd[0]/4, entries...)
}

func exitFalls(b *builder) {
	_, exits, _ := town(b, severalEnds, oneEnd)
	b.fault(mishapAt, scenario.Cap, oneEnd[0]/4, exits...)
}

func exitDies(b *builder) {
	_, exits, _ := town(b, severalEnds, severalEnds)
	b.fault(mishapAt, scenario.Kill, 0, exits[0])
}

// idleRecipients adds 100 users to a town, who each write once and get their reply 5 s after the mishap.
func idleRecipients(b *builder) (entries, exits []int) {
	entries, exits, clients := town(b, severalEnds, severalEnds)
	for range 100 {
		b.Sends = append(b.Sends, scenario.Send{Stream: b.user(clients, 0), Bytes: 200, ReplyBytes: 200, ReplyAfter: mishapAt + 5*time.Second})
	}
	return entries, exits
}

func idleEntryDies(b *builder) {
	entries, _ := idleRecipients(b)
	b.fault(mishapAt, scenario.Kill, 0, entries[0])
}

func idleExitDies(b *builder) {
	_, exits := idleRecipients(b)
	b.fault(mishapAt, scenario.Kill, 0, exits[0])
}

func inboxRestarts(b *builder) {
	town(b, severalEnds, severalEnds)
	inbox := b.OfKind(scenario.Destination)[0]
	b.fault(mishapAt, scenario.Kill, 0, inbox)
	b.fault(mishapAt+5*time.Second, scenario.Restart, 0, inbox)
}

// ownUpload gives each user a slow link of their own, and an upload that fills it for the whole run.
func ownUpload(b *builder) {
	b.hosts(entry, 3, 60)
	b.hosts(exit, 3, 60)
	b.hosts(middle, 2, 15, 20, 28, 37)
	for _, host := range b.hosts(client, 3, 1, 2, 5, 10) {
		stream := b.user([]int{host}, 0)
		b.sends(stream, chat, 3, shortRun)
		b.Sends = append(b.Sends, scenario.Send{Stream: b.files(stream), Bytes: int(b.Hosts[host].Mbit * 1e6 / 8 * shortRun.Seconds())})
	}
}

// exitsShrink is for epochs of 30 s. Of six exits at half load, the first halves for good, and the second in every other epoch.
func exitsShrink(b *builder) {
	const epoch, length, mbit = 30 * time.Second, 5 * time.Minute, 10
	b.hosts(entry, 1, severalEnds...)
	exits := b.hosts(exit, 6, mbit)
	b.hosts(middle, 2, 8, 11, 15, 20)
	b.crowd(b.hosts(client, 3, 1000), 150, 3*mbit, length)
	b.fault(epoch, scenario.Cap, mbit/2, exits[0])
	for at := epoch; at < length; at += 2 * epoch {
		b.fault(at, scenario.Cap, mbit/2, exits[1])
		b.fault(at+epoch, scenario.Cap, mbit, exits[1])
	}
}
