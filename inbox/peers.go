package inbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/message"
)

const (
	// Each round, a process announces itself through the store. After missedRounds it counts as gone.
	round        = 2 * time.Second
	missedRounds = 3
	// One that is overdue may be gone, and is sent no streams.
	overdue = round + round/8
	// A process that has been sent this many streams, and still has none, gets no more for a pause, which grows fourfold each time.
	unreachedAfter           = 4 * firstGift
	firstPause, longestPause = time.Minute, 16 * time.Minute
	// A machine that its peers find slow offers one part in slowPart of its room, and so gives streams away.
	slowPart = 16

	// A process that closes hands over drainBatch connections each drainStep.
	drainBatch = 250
	drainStep  = 50 * time.Millisecond
	// drainLinger lets the last sources read where to go.
	drainLinger = time.Second
)

// peers is what a process knows of the inbox's other processes.
type peers struct {
	name, place string
	own         doors
	listeners   atomic.Int32 // running calls of Serve
	draining    atomic.Bool
	hasSpareCPU atomic.Bool
	echoedAt    []atomic.Pointer[time.Time] // when its own announcement last came back from each database
	edition     atomic.Uint32               // changes with the set of others
	rounds      atomic.Uint32
	zones       atomic.Pointer[map[string]string]
	news        chan struct{} // asks for an announcement before the next round

	mu     sync.Mutex
	others map[string]*peer // by name; only those that take streams at a place of their own
}

type peer struct {
	presence
	led     uint64 // the shards that it led when it was heard before
	heardAt time.Time
	pause   time.Duration // the last, or zero unless it seems out of the exits' reach

	// These belong to keepInTouch.
	inVain    int // streams sent to it while it had none
	pausedAt  time.Time
	sent      map[StreamID]bool // the streams that have been sent to it
	sentSince time.Time
	homing    bool // one was in the last round, since it is its home
}

func newPeers(place string, databases int) *peers {
	p := &peers{name: rand.Text()[:10], place: place, others: map[string]*peer{}, echoedAt: make([]atomic.Pointer[time.Time], databases)}
	p.news = make(chan struct{}, 1)
	for i := range p.echoedAt {
		p.echoedAt[i].Store(new(time.Now()))
	}
	return p
}

// storeAnswers reports whether this process can commit to a stream's database, and hears of the
// others' commits there. If not, it answers none of that stream's pings, and the stream goes elsewhere.
func (p *peers) storeAnswers(stream StreamID) bool {
	return p.echoes(store.DatabaseOf(stream, len(p.echoedAt)))
}

func (p *peers) echoes(database int) bool {
	return time.Since(*p.echoedAt[database].Load()) < missedRounds*round
}

// onAnnounce hears every process, this one too.
func (in *Inbox) onAnnounce(database int, text string) {
	p := in.peers
	heard, ok := parsePresence(text)
	if !ok {
		return
	} else if heard.name == p.name {
		recovered := !p.echoes(database)
		if p.echoedAt[database].Store(new(time.Now())); recovered {
			in.eachSession(func(s *session) bool { s.startSender(); return true })
		}
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.others[heard.name]
	if wanted := heard.room > 0 && heard.place != "" && heard.place != p.place; !wanted && known != nil {
		delete(p.others, heard.name)
		p.edition.Add(1)
	} else if wanted && known == nil {
		p.others[heard.name] = &peer{presence: heard, heardAt: time.Now()}
		p.edition.Add(1)
		p.announceSoon()
	} else if wanted {
		known.presence, known.led, known.heardAt = heard, known.leads, time.Now()
	}
}

// announceSoon lets a new process and the others know each other at once. In a rolling restart,
// the next one to stop would otherwise have only one to hand its streams to.
func (p *peers) announceSoon() {
	select {
	case p.news <- struct{}{}:
	default:
	}
}

// living is called with the lock held. It returns the others, in random order.
func (p *peers) living() []*peer {
	before := len(p.others)
	maps.DeleteFunc(p.others, func(_ string, other *peer) bool { return time.Since(other.heardAt) > missedRounds*round })
	if len(p.others) != before {
		p.edition.Add(1)
	}
	others := slices.Collect(maps.Values(p.others))
	mathrand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// spares returns a few of the others' places, as an addition.
func (p *peers) spares() message.Additions { return placesAddition(p.fallbacks(p.place)) }

// wayTo returns the addition that sends a stream to another process, and names where to go if that has just failed.
func (p *peers) wayTo(place string) message.Additions {
	return placesAddition(append([]string{place}, p.fallbacks(place)...))
}

// fallbacks returns the places that a source tries in turn if one fails. Its whole zone may have, so one of each other zone comes first.
// Those that exits seem unable to reach come last.
func (p *peers) fallbacks(failed string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var places, apart, rest, unreached []string
	for _, other := range p.living() {
		if other.pause == 0 {
			places = append(places, other.place)
		} else if other.place != failed {
			unreached = append(unreached, other.place)
		}
	}
	zones := *cmp.Or(p.zones.Load(), new(map[string]string))
	named := []string{zones[failed]}
	for _, place := range append(places, p.place) {
		switch zone := zones[place]; {
		case place == failed || place == "":
		case slices.Contains(named, zone):
			rest = append(rest, place)
		default:
			apart, named = append(apart, place), append(named, zone)
		}
	}
	return slices.Concat(apart, rest, unreached)
}

// noteZones takes the machines' zones by their places.
func (p *peers) noteZones(zones map[string]string) {
	if last := p.zones.Swap(&zones); last == nil && len(zones) > 0 || last != nil && !maps.Equal(*last, zones) {
		p.edition.Add(1)
	}
}

// doors returns those of the processes that take streams, and this one's.
func (p *peers) doors() []doors {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := []doors{p.own}
	for _, other := range p.living() {
		all = append(all, other.doors)
	}
	return all
}

func placesAddition(places []string) message.Additions {
	return message.Additions(nil).With(message.TagPlaces, []byte(strings.Join(places[:min(len(places), message.MaxSpares)], " ")))
}

// plan returns the round's departures, of which none is for a quiet place. Only keepInTouch may call it and use them.
func (p *peers) plan(own presence, crowded uint64, quiet ...string) *departures {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := new(departures)
	others := slices.DeleteFunc(p.living(), func(other *peer) bool {
		if other.load > 0 {
			other.inVain, other.pause = 0, 0
		} else if other.inVain >= unreachedAfter {
			other.pause = min(max(firstPause, 4*other.pause), longestPause)
			other.inVain, other.pausedAt, d.unreached = 0, time.Now(), other.place
		}
		return time.Since(other.heardAt) > overdue || slices.Contains(quiet, other.place) ||
			other.load >= other.room || time.Since(other.pausedAt) < other.pause
	})
	presences := make([]presence, len(others))
	for i, other := range others {
		presences[i] = other.presence
	}
	for i, count := range gifts(own, presences) {
		d.gifts = append(d.gifts, slices.Repeat([]gift{{others[i], others[i].place}}, count)...)
	}
	d.findHomes(own, crowded, others, append(presences, own))
	return d
}

func (p *peers) othersHeard() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.others)
}

func (p *peers) othersLoad() (connections int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, other := range p.others {
		connections += other.load
	}
	return connections
}

// othersShards returns a bit for each shard that another process leads with CPU to spare, and for each that keeps another's sources waiting.
func (p *peers) othersShards() (roomy, heldUp uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, other := range p.living() {
		roomy, heldUp = roomy|other.roomy, heldUp|other.heldUp
	}
	return roomy, heldUp
}

func (p *peers) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 1 + len(p.living())
}

func (in *Inbox) presence() presence {
	own := presence{name: in.peers.name, place: in.peers.place, load: in.seats.taken(), room: in.seats.max, doors: in.peers.own}
	own.lateShards, own.heldUp = in.transit.lines.lateShards(), in.transit.lines.heldUp()
	for shard := range in.shards {
		own.leads |= uint64(oneIf(in.leadsShard(shard))) << shard
	}
	if in.peers.hasSpareCPU.Load() {
		own.roomy = own.leads
	}
	if in.peers.draining.Load() || in.peers.listeners.Load() == 0 || in.isLeaving() || in.barred != nil && in.barred() {
		own.room = 0
	} else if in.isSlow() {
		own.room = max(1, own.room/slowPart)
	}
	return own
}

func (in *Inbox) isSlow() bool {
	return in.replicas != nil && (in.replicas.Slow() || in.replicas.Delayed() || in.replicas.Relieved())
}

func (in *Inbox) announce() {
	ctx, cancel := context.WithTimeout(in.ctx, round)
	defer cancel()
	_ = in.store.Announce(ctx, in.presence().String()) // a failure shows as an echo that does not come
}

// keepInTouch announces this process, and sends idle streams home, or to those that have fewer.
func (in *Inbox) keepInTouch() {
	warnings, slowWarnings := rate.Sometimes{Interval: time.Hour}, rate.Sometimes{Interval: time.Minute}
	var load threads.Load
	for ticks := time.Tick(round); ; {
		in.announce()
		select {
		case <-ticks:
		case <-in.peers.news:
			continue
		case <-in.ctx.Done():
			return
		}
		if in.isLeaving() {
			in.drain()
		} else if in.isSlow() {
			slowWarnings.Do(func() {
				in.logger.Warn("this machine is much slower than its peers, and leaves work to them; check its load, disk and network")
			})
		}
		in.peers.hasSpareCPU.Store(in.replicas != nil && load.Share(time.Now()) < fullMachine)
		own := in.presence()
		roomy, heldUp := in.peers.othersShards()
		if in.transit.lines.roomy.Store(own.roomy | roomy&^own.leads); in.replicas != nil {
			in.replicas.NoteHeldUp(own.heldUp | heldUp)
		}
		if in.transit.lines.noteLeads(own.leads, in.peers.count(), own.load+in.peers.othersLoad()); own.room > 0 {
			leaving := in.peers.plan(own, in.transit.lines.crowded(own.leads), in.quietPlaces()...)
			leaving.urgent = in.isSlow()
			if in.spread(leaving); leaving.unreached != "" {
				warnings.Do(func() {
					in.logger.Warn("sources do not arrive at another process; check that the consensus allows its own_address, and that exits can reach it", "own_address", leaving.unreached)
				})
			}
		}
	}
}

// drain hands every connection to the other processes, a batch at a time so that they can take them.
func (in *Inbox) drain() {
	if in.peers.count() == 1 || in.seats.taken() == 0 {
		return
	}
	in.peers.draining.Store(true)
	in.announce()
	for range in.seats.taken()/drainBatch + 1 {
		moved := 0
		in.eachSession(func(s *session) bool {
			if !s.ended {
				s.refuse(message.Refusal{Code: message.ErrMoved}, in.peers.spares())
				moved++
			}
			return moved < drainBatch
		})
		time.Sleep(drainStep)
	}
	for end := time.Now().Add(drainLinger); in.seats.taken() > 0 && time.Now().Before(end); {
		time.Sleep(drainStep)
	}
}

// eachSession calls visit with a session's lock held, in no order, while it returns true.
func (in *Inbox) eachSession(visit func(*session) bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, sessions := range in.sessions {
		for _, s := range sessions {
			s.mu.Lock()
			more := visit(s)
			s.mu.Unlock()
			if !more {
				return
			}
		}
	}
}
