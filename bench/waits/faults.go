package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/figures"
	"lanternpost/lab/replay"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
)

// faults strikes one host of the peak scenario's network. Each idle user is posted a reply in the second after the fault, or after its end.
type faults struct {
	Seed   uint64        `default:"1"`
	Strike string        `default:"exit" enum:"exit,entry,process,inbox,none" help:"A process is one of two of the only inbox."`
	How    string        `default:"cut" enum:"cut,pause,kill"`
	At     time.Duration `default:"30s"`
	For    time.Duration `help:"How long the fault lasts, if it ends."`
	Load   float64       `default:"0.001"`
	Users  int           `default:"100" help:"Who send."`
	Idle   int           `default:"600" help:"Users who only wait for a reply."`
	Lanes  int           `default:"20" help:"Links between two relays."`
}

func (f faults) Run() error {
	s, err := f.scenario()
	if err != nil {
		return err
	}
	inboxes := s.OfKind(scenario.Destination)
	struck := map[string]string{"exit": "relay5", "entry": "relay2", "inbox": s.Hosts[inboxes[0]].Name, "process": s.Hosts[inboxes[1]].Name}[f.Strike]
	config := replay.Config{Scenario: s, Seed: f.Seed, Prekeys: true, SecondPlace: f.Strike == "process", Lanes: f.Lanes, Drain: 2 * time.Minute}
	if span := fmt.Sprint(f.At); struck != "" {
		if f.For > 0 {
			span += fmt.Sprint("-", f.At+f.For)
		}
		config.Changes = []string{fmt.Sprint(span, " ", struck, " ", f.How)}
	}
	var mu sync.Mutex
	hit, builds := map[string]bool{}, 0
	config.OnCircuit = func(user string, at time.Duration, entry, exit string) {
		mu.Lock()
		defer mu.Unlock()
		if at < f.At {
			hit[user] = entry == struck || exit == struck
		} else {
			builds++
		}
	}
	exact.Main(func(t *testing.T) {
		r, waits := replay.PlayMessages(t, config), map[string][]float64{}
		for i, send := range s.Sends {
			stream := s.Streams[send.Stream]
			class := map[bool]string{true: "struck ", false: "other "}[hit[stream.User] || f.Strike == "process" || s.Hosts[stream.Destination].Name == struck]
			if since := send.At - f.At - f.For; send.ReplyAfter > 0 && send.Stream >= len(s.Streams)-f.Idle {
				waits[class+"idle"] = append(waits[class+"idle"], r.Waits[i].Seconds())
			} else if send.Small() && send.ReplyAfter == 0 && since > 0 && since < 5*time.Second {
				waits[class+"senders"] = append(waits[class+"senders"], r.Waits[i].Seconds())
			}
		}
		fmt.Print("count/p50/p99/longest: ")
		for _, class := range slices.Sorted(maps.Keys(waits)) {
			w := slices.Sorted(slices.Values(waits[class]))
			fmt.Printf("%s %d/%.2f/%.2f/%.2f; ", class, len(w), figures.Quantile(w, 0.5), figures.Quantile(w, 0.99), w[len(w)-1])
		}
		calm, clientsMbit := r.Between(f.At-3*time.Second, f.At), 0.0
		for _, l := range calm.Links {
			if l.Kind == scenario.Client {
				clientsMbit += l.UpMbit + l.DownMbit
			}
		}
		fmt.Printf("%d later circuits; before it, clients had %.0f kbit/s and relays %.0f packets/s; violations %v\n",
			builds, 1000*clientsMbit, float64(calm.Relays.Datagrams)/calm.Period.Seconds(), r.Violations)
	})
	return nil
}

func (f faults) scenario() (*scenario.Scenario, error) {
	params, end := generate.Presets["peak"], f.At+f.For
	params.Seed, params.Load, params.Users, params.Destinations, params.Duration = f.Seed, f.Load, f.Users, 4, end+6*time.Second
	s, err := generate.Scenario(params)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(f.Seed, 0))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	clients, inboxes := s.OfKind(scenario.Client), s.OfKind(scenario.Destination)
	for i := range f.Idle {
		last := within(f.At - 5*time.Second) // which sets its heartbeat's phase
		s.Sends = append(s.Sends, scenario.Send{At: last, Stream: len(s.Streams), Bytes: 100, ReplyBytes: 300, ReplyAfter: end - last + within(time.Second)})
		s.Streams = append(s.Streams, scenario.Stream{Name: fmt.Sprint("idle", i), Client: clients[i%len(clients)], Destination: inboxes[i%len(inboxes)]})
	}
	slices.SortStableFunc(s.Sends, func(a, b scenario.Send) int { return cmp.Compare(a.At, b.At) })
	for i := range s.Streams {
		if s.Streams[i].User = s.Streams[i].Name; f.Strike == "process" {
			s.Streams[i].Destination = inboxes[0]
		}
	}
	return s, nil
}
