package pace

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/deque"
)

const (
	ms, second = time.Millisecond, time.Second
	mbit       = 1e6 / 8
	unlimited  = 1e12
	linkTarget = 30 * ms
)

// line is a bottleneck and those who share it, in steps of a millisecond. A test may change it between runs.
type line struct {
	rate      float64
	roundTrip time.Duration
	// It has a drop-tail buffer, or else a policer with a burst of this many bytes.
	buffer  time.Duration
	policer float64
	loss    float64
	// A packet takes lag longer whatever is sent, and up to jitter more.
	lag, jitter time.Duration
	sources     []source

	random      *rand.Rand
	now, freeAt clock.Time
	tokens      Bucket
	last        tally
}

type source interface{ step(*line) }

// tally is what happened to packets in a run.
type tally struct {
	length     time.Duration
	sent, lost float64
	queues     []time.Duration
}

func (t tally) rate() float64      { return (t.sent - t.lost) * Packet / t.length.Seconds() }
func (t tally) lostShare() float64 { return t.lost / t.sent }

// queue returns a quantile, in milliseconds.
func (t tally) queue(q float64) float64 {
	if len(t.queues) == 0 {
		return math.Inf(1)
	}
	slices.Sort(t.queues)
	return t.queues[int(q*float64(len(t.queues)-1))].Seconds() * 1000
}

// fate is what a packet's source learns, and when.
type fate struct {
	at, queue  time.Duration
	lost, chat bool
}

func (l *line) run(length time.Duration) tally {
	l.last = tally{length: length}
	for end := l.now + length; l.now < end; l.now += ms {
		first := l.random.IntN(len(l.sources))
		for i := range l.sources {
			l.sources[(first+i)%len(l.sources)].step(l)
		}
	}
	return l.last
}

// use runs the line, and returns the part of its rate that it carried.
func (l *line) use(length time.Duration) float64 { return l.run(length).rate() / l.rate }

// rates runs the line, and returns what it carried for each of some sources.
func (l *line) rates(length time.Duration, of ...*int) (rates []float64) {
	for _, delivered := range of {
		*delivered = 0
	}
	l.run(length)
	for _, delivered := range of {
		rates = append(rates, float64(*delivered)/length.Seconds())
	}
	return rates
}

func (l *line) carry(chat bool) fate {
	f := fate{queue: max(l.freeAt-l.now, 0), chat: chat}
	if l.policer > 0 {
		f.lost = !l.tokens.Allow(l.now, l.rate, l.policer, Packet)
	} else if f.lost = f.queue > l.buffer; !f.lost {
		l.freeAt = l.now + f.queue + seconds(Packet/l.rate)
	}
	f.lost = f.lost || l.random.Float64() < l.loss
	if l.last.sent++; f.lost {
		l.last.lost++
	} else {
		l.last.queues = append(l.last.queues, f.queue)
	}
	f.queue += l.lag + time.Duration(l.random.Float64()*float64(l.jitter))
	f.at = l.now + l.roundTrip + f.queue
	return f
}

// arrived yields the fates that are known by now.
func arrived(flight *deque.Deque[fate], now clock.Time) iter.Seq[fate] {
	return func(yield func(fate) bool) {
		for flight.Len() > 0 && flight.At(0).at <= now && yield(flight.Pop()) {
		}
	}
}

// controlled sends what it wants as a Controller allows. It is a link, or with peers a node, which has no window.
type controlled struct {
	Controller
	// bulk and chat are the rates that it wants.
	bulk, chat, circuits float64
	peers                []Voter
	// The bytes that have arrived.
	gotBulk, gotChat int

	flight                  deque.Deque[fate]
	bulkFlight, chatFlight  float64
	bulkDue, chatDue        Bucket
	allowedAll, allowedChat Bucket
	poll                    Poll
	round                   Round
	roundAt                 clock.Time
}

func (l *line) addLink(bulk, chat float64) *controlled {
	c := &controlled{bulk: bulk, chat: chat, circuits: 1, roundAt: l.now, round: Round{Queue: Unknown}}
	c.Reset(LinkLimits(16*mbit, linkTarget))
	l.sources = append(l.sources, c)
	return c
}

func (l *line) addNode(bulk, chat float64) *controlled {
	c := l.addLink(bulk, chat)
	c.peers, c.circuits = make([]Voter, 30), 10
	c.Reset(NodeLimits(40 * mbit))
	return c
}

func (c *controlled) step(l *line) {
	for f := range arrived(&c.flight, l.now) {
		c.learn(l, f)
	}
	c.endRound(l)
	chatWindow, bulkWindow := c.Windows()
	if c.peers != nil {
		chatWindow, bulkWindow = unlimited, unlimited
	}
	has := func(b *Bucket, rate float64, depth time.Duration) bool {
		return rate > 0 && b.Refill(l.now, rate, Packet+rate*depth.Seconds()) > 0
	}
	for has(&c.chatDue, c.chat, 10*ms) {
		if !has(&c.allowedChat, c.ChatRate(), 10*ms) || c.chatFlight >= max(chatWindow, 4*Packet) {
			c.round.ChatHeld = true
			break
		}
		c.send(l, true, &c.chatFlight, &c.chatDue, &c.allowedChat, &c.allowedAll)
	}
	for has(&c.bulkDue, c.bulk, 10*ms) {
		if !has(&c.allowedAll, c.Rate(), 4*ms) || c.bulkFlight >= max(bulkWindow, 2*Packet) {
			c.round.BulkHeld = true
			break
		}
		c.send(l, false, &c.bulkFlight, &c.bulkDue, &c.allowedAll)
	}
}

func (c *controlled) send(l *line, chat bool, flight *float64, charged ...*Bucket) {
	c.flight.Push(l.carry(chat))
	*flight += Packet
	for _, b := range charged {
		b.Take(Packet)
	}
}

func (c *controlled) learn(l *line, f fate) {
	flight, got := &c.bulkFlight, &c.gotBulk
	if f.chat {
		flight, got = &c.chatFlight, &c.gotChat
	}
	*flight -= Packet
	c.round.Packets++
	if f.lost {
		c.round.Lost++
	} else {
		*got, c.round.Delivered = *got+Packet, c.round.Delivered+Packet
		if c.round.Queue == Unknown || f.queue < c.round.Queue {
			c.round.Queue = f.queue
		}
	}
	if c.peers != nil {
		peer := &c.peers[l.random.IntN(len(c.peers))]
		if c.poll.Packet(l.now, peer, f.lost); !f.lost {
			c.poll.Queue(peer, f.queue)
			c.poll.Delivered(Packet)
		}
	}
}

func (c *controlled) endRound(l *line) {
	r := c.round
	r.Elapsed, r.RoundTrip, r.Circuits = l.now-c.roundAt, l.roundTrip, c.circuits
	ended := r.Elapsed >= LongestRound || r.Elapsed >= RoundLength && r.Packets >= 4
	if c.peers != nil {
		c.poll.Held(r.BulkHeld, r.ChatHeld, c.circuits)
		r, ended = c.poll.Close(l.now)
	}
	if ended {
		c.Update(l.now, r)
		c.round, c.roundAt = Round{Queue: Unknown}, l.now
	}
}

// cubic is a long TCP connection (RFC 9438).
type cubic struct {
	flight       deque.Deque[fate]
	window, peak float64 // packets
	reno         float64
	cutAt        clock.Time
}

func (l *line) addTCP(flows int) {
	for range flows {
		l.sources = append(l.sources, &cubic{window: 10})
	}
}

func (c *cubic) step(l *line) {
	const beta, scale = 0.7, 0.4
	for f := range arrived(&c.flight, l.now) {
		switch {
		case f.lost && l.now-c.cutAt > l.roundTrip+f.queue:
			c.peak, c.window, c.cutAt = c.window, max(beta*c.window, 2), l.now
			c.reno = c.window
		case f.lost:
		case c.peak == 0:
			c.window++
		default:
			c.reno += 3 * (1 - beta) / (1 + beta) / c.window
			aim := c.peak + scale*math.Pow((l.now-c.cutAt).Seconds()-math.Cbrt(c.peak*(1-beta)/scale), 3)
			c.window += min(max(max(aim, c.reno)-c.window, 0)/c.window, 0.5)
		}
	}
	for float64(c.flight.Len()) < c.window {
		c.flight.Push(l.carry(false))
	}
}

// means gathers figures, each of which is judged by its mean over the seeds.
type means map[string]*struct{ sum, least, most float64 }

func (m means) within(what string, got, least, most float64) {
	if m[what] == nil {
		m[what] = &struct{ sum, least, most float64 }{0, least, most}
	}
	m[what].sum += got
}

// try plays a trial on a few seeds, which also start it at different points of the RetestPeriod.
func try(t *testing.T, name string, template line, trial func(*line, means)) {
	t.Run(name, func(t *testing.T) {
		const seeds = 6
		figures := means{}
		for seed := range seeds {
			l := template
			l.random, l.now = rand.New(rand.NewPCG(uint64(seed), 0)), RetestPeriod+time.Duration(seed)*RetestPeriod/seeds
			trial(&l, figures)
		}
		for what, f := range figures {
			within(t, what, f.sum/seeds, f.least, f.most)
		}
	})
}

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if !(got >= least && got <= most) {
		t.Errorf("%s is %.3g, want %v to %v", what, got, least, most)
	}
}
