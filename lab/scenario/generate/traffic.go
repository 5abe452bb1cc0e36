package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/lab/scenario"
)

const (
	// A user's activity is proportional to (rank+zipfOffset)^-zipfExponent.
	zipfExponent, zipfOffset = 0.8, 10

	smallPerAttachment = 32 // so 97% of messages are small
	meanBurstLength    = 3
	meanBurstGap       = 150 * time.Millisecond
	smallFetchShare    = 0.3 // of small messages, those whose content is in the reply
	requestBytes       = 100
	noStream           = -1
	idleEvery          = 10 // of the replicated inbox's warm users, one in so many also has an idle stream
)

type user struct {
	name        string
	client      int
	joinsAt     time.Duration
	chat, files int // stream indexes
}

type trafficMaker struct {
	*scenario.Scenario
	rng                   *rand.Rand
	from, duration        time.Duration // sends are drawn between these
	destinations, peers   []int         // the lone inboxes, and the replicated one's machines
	peersChat, peersFiles float64
	users                 []user
	activity              []float64 // running total over users
	payload, attachments  int
}

func addTraffic(s *scenario.Scenario, rng *rand.Rand, clients []int, p Params) {
	t := &trafficMaker{Scenario: s, rng: rng, duration: p.Duration, peers: s.Peers(), peersChat: p.PeersChat, peersFiles: p.PeersFiles}
	t.destinations = slices.DeleteFunc(s.OfKind(scenario.Destination), func(host int) bool { return slices.Contains(t.peers, host) })
	t.addUsers(p.Users, clients)
	perSecond := func(load float64) float64 { return load * s.BottleneckMbit() * 1e6 / 8 }
	rises := p.RampTimes()
	eighths, budget := 9-len(rises), 0
	for _, t.from = range rises {
		budget += int(perSecond(p.Load*float64(eighths)/8) * (p.Duration - t.from).Seconds())
		t.fill(p, budget)
		eighths = 1
	}
	parts := p.SurgeTimes()
	t.duration, p.ChatOnly = p.SurgeEnd(), p.ChatOnly || p.SurgeChat
	for _, t.from = range parts {
		t.fill(p, t.payload+int(perSecond(p.Surge/float64(len(parts)))*(t.duration-t.from).Seconds()))
	}
	t.from, t.duration, p.ChatOnly = 0, p.ChatFirst, true
	t.fill(p, t.payload+int(perSecond(p.ChatLoad)*p.ChatFirst.Seconds()))
	slices.SortStableFunc(s.Sends, func(a, b scenario.Send) int { return cmp.Compare(a.At, b.At) })
}

// fill adds messages until their payload reaches budget.
func (t *trafficMaker) fill(p Params, budget int) {
	for t.payload < budget {
		if p.ChatOnly {
			t.addBurst()
			continue
		}
		t.addAttachment()
		t.attachments++
		for len(t.Sends) < t.attachments*(p.SmallPerAttachment+1) {
			t.addBurst()
		}
	}
}

// addUsers gives each user a chat stream. Every tenth joins mid-run, with a message.
func (t *trafficMaker) addUsers(count int, clients []int) {
	total := 0.0
	for rank := range count {
		u := user{name: fmt.Sprintf("user%d", rank), client: clients[rank%len(clients)], files: noStream}
		// The offset spreads the late joiners over the client hosts.
		if (rank+rank/10)%10 == 9 {
			u.joinsAt = between(t.rng, t.duration/10, t.duration*8/10)
		}
		if u.joinsAt > 0 {
			u.chat = t.addStream(&u, "chat", 1)
			t.addSmall(u.joinsAt, u.chat)
		} else {
			u.chat = t.addStream(&u, "chat", t.peersChat)
			t.addIdle(&u)
		}
		total += math.Pow(float64(rank+1+zipfOffset), -zipfExponent)
		t.users, t.activity = append(t.users, u), append(t.activity, total)
	}
}

// addStream leads to the replicated inbox, if there is one, with the chance toPeers.
func (t *trafficMaker) addStream(u *user, purpose string, toPeers float64) int {
	destination := t.destinations[t.rng.IntN(len(t.destinations))]
	if len(t.peers) > 0 && t.rng.Float64() < toPeers {
		destination = t.peers[0]
	}
	t.Streams = append(t.Streams, scenario.Stream{Name: u.name + "-" + purpose, User: u.name, Client: u.client, Destination: destination, OpensAt: u.joinsAt})
	return len(t.Streams) - 1
}

// addIdle may give a user of the replicated inbox a stream that writes once, early on, and is answered at any later time.
func (t *trafficMaker) addIdle(u *user) {
	if !slices.Contains(t.peers, t.Streams[u.chat].Destination) || t.rng.IntN(idleEvery) != 0 {
		return
	}
	at, answered := between(t.rng, 0, t.duration/10), between(t.rng, t.duration/10, t.duration)
	t.Sends = append(t.Sends, scenario.Send{At: at, Stream: t.addStream(u, "idle", 1), Bytes: requestBytes, ReplyBytes: requestBytes, ReplyAfter: answered - at})
}

// pick draws a time, and by activity a user who has joined by then.
func (t *trafficMaker) pick() (time.Duration, *user) {
	at := between(t.rng, t.from, t.duration)
	for {
		i, _ := slices.BinarySearch(t.activity, t.rng.Float64()*t.activity[len(t.activity)-1])
		if t.users[i].joinsAt <= at {
			return at, &t.users[i]
		}
	}
}

func (t *trafficMaker) addAttachment() {
	at, u := t.pick()
	if u.files == noStream {
		u.files = t.addStream(u, "files", t.peersFiles)
	}
	t.addSend(at, u.files, logUniform(t.rng, 50e3, 2e6), t.rng.IntN(2) == 0)
}

func (t *trafficMaker) addBurst() {
	for at, u := t.pick(); at < t.duration; {
		t.addSmall(at, u.chat)
		if t.rng.IntN(meanBurstLength) == 0 {
			return
		}
		at += time.Duration(t.rng.ExpFloat64() * float64(meanBurstGap)).Truncate(time.Millisecond)
	}
}

func (t *trafficMaker) addSmall(at time.Duration, stream int) {
	t.addSend(at, stream, logUniform(t.rng, 100, scenario.SmallLimit), t.rng.Float64() < smallFetchShare)
}

func (t *trafficMaker) addSend(at time.Duration, stream, size int, download bool) {
	send := scenario.Send{At: at, Stream: stream, Bytes: size}
	if download {
		send.Bytes, send.ReplyBytes = requestBytes, size
	}
	t.Sends = append(t.Sends, send)
	t.payload += send.Payload()
}
