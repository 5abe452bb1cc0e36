package replay

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/lab/scenario"
)

// Small describes a network for a test, all in one region. Its hosts are entry0, entry1 and
// so on, exit0, middle0, client0, destination0 and authority0.
type Small struct {
	Middles                              int           // 4 if zero
	Entries, Exits, Clients, Authorities int           // 1 if zero
	Destinations                         int           // 1 if zero
	Mbit                                 float64       // of each relay: 20 if zero
	OneWay                               time.Duration // between any two hosts: 10 ms if zero
	Seed                                 uint64        // of the times of the sends
}

// Flow is a load of equal users, each with one stream. They are dealt over the client hosts.
type Flow struct {
	Users             int // 1 if zero
	Bytes, ReplyBytes int
	// Each user sends at random times, at this mean gap, from From until To.
	// With no gap it sends once, at From.
	Gap      time.Duration
	From, To time.Duration
	// Cold opens each stream only for its first message.
	Cold bool
}

// Chat is users who each send a small message twice a second.
func Chat(users int, until time.Duration) Flow {
	return Flow{Users: users, Bytes: 300, ReplyBytes: 100, Gap: time.Second / 2, To: until}
}

// Uploads is users who together offer a rate, in messages of 256 KiB.
func Uploads(users int, mbit float64, until time.Duration) Flow {
	const size = 256 << 10
	return Flow{Users: users, Bytes: size, Gap: time.Duration(float64(users) * size * 8 / mbit * float64(time.Microsecond)), To: until}
}

// Downloads is Uploads the other way.
func Downloads(users int, mbit float64, until time.Duration) Flow {
	f := Uploads(users, mbit, until)
	f.Bytes, f.ReplyBytes = 100, f.Bytes
	return f
}

// With returns the network under a load.
func (n Small) With(flows ...Flow) *scenario.Scenario {
	const region = "here"
	s := &scenario.Scenario{Delays: []scenario.Delay{{From: region, To: region, OneWay: cmp.Or(n.OneWay, 10*time.Millisecond)}}}
	add := func(name string, count int, h scenario.Host) {
		for i := range count {
			h.Name, h.Region = fmt.Sprint(name, i), region
			s.Hosts = append(s.Hosts, h)
		}
	}
	mbit := cmp.Or(n.Mbit, 20)
	add("entry", cmp.Or(n.Entries, 1), scenario.Host{Kind: scenario.Relay, Mbit: mbit, Entry: true})
	add("exit", cmp.Or(n.Exits, 1), scenario.Host{Kind: scenario.Relay, Mbit: mbit, Exit: true})
	add("middle", cmp.Or(n.Middles, 4), scenario.Host{Kind: scenario.Relay, Mbit: mbit})
	add("client", cmp.Or(n.Clients, 1), scenario.Host{Kind: scenario.Client, Mbit: 1000})
	add("destination", cmp.Or(n.Destinations, 1), scenario.Host{Kind: scenario.Destination, Mbit: 10000})
	add("authority", cmp.Or(n.Authorities, 1), scenario.Host{Kind: scenario.Authority, Mbit: 1000})
	for i, f := range flows {
		f.addTo(s, rand.New(rand.NewPCG(uint64(i), n.Seed)))
	}
	slices.SortStableFunc(s.Sends, func(a, b scenario.Send) int { return cmp.Compare(a.At, b.At) })
	return s
}

func (f Flow) addTo(s *scenario.Scenario, random *rand.Rand) {
	clients, destination := s.OfKind(scenario.Client), s.OfKind(scenario.Destination)[0]
	gap := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(f.Gap)) }
	for range cmp.Or(f.Users, 1) {
		id, first := len(s.Streams), f.From+gap()
		stream := scenario.Stream{Name: fmt.Sprint("stream", id), User: fmt.Sprint("user", id), Client: clients[id%len(clients)], Destination: destination}
		if f.Cold {
			stream.OpensAt = max(first, 1)
		}
		s.Streams = append(s.Streams, stream)
		for at := first; at < f.To || f.Gap == 0; at += gap() {
			s.Sends = append(s.Sends, scenario.Send{At: at, Stream: id, Bytes: f.Bytes, ReplyBytes: f.ReplyBytes})
			if f.Gap == 0 {
				break
			}
		}
	}
}
