package inbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/plan"
)

const (
	// While a Remote is in use, it asks each machine for its routes once in askEvery.
	askEvery = time.Second
	askStep  = askEvery / 4
	// A machine counts as silent once it has owed its routes for leastSilence, and for silenceFactor times as long as another has just taken.
	leastSilence  = 2 * time.Second
	silenceFactor = 4
	// longestAsk ends a question, so that a machine that returns is asked on a new connection.
	longestAsk = 10 * time.Second
	// anyShard is the target of a call that has no one shard.
	anyShard = 0
)

var errNoRoutes = errors.New("it refuses the token, or its answer is not an inbox's")

// finder keeps track of an inbox's machines for a Remote. It asks them only while calls are being made.
type finder struct {
	// ask returns empty routes for a machine that answers with none.
	ask func(ctx context.Context, at origin) (routes, error)
	// offered returns the places in an answer that this Remote can use.
	offered func(routes) []origin
	// missing, unless it is nil, hears of a place that another machine offers in vain. It hears again only after that place has answered.
	missing func(place string, cause error)
	// address is the inbox's by the caller's settings, or "". settled ends once the machines have said enough to choose a store by.
	address  string
	settled  context.Context
	settle   context.CancelFunc
	settling sync.Once

	mu     sync.Mutex
	places []*entrance // the first stays for good, and wins among equals
	shards int         // or 0 until a machine has said
	syncs  uint64      // the greatest count that a machine which serves has told
	calls  int         // under way
	called bool        // since the last questions
	grown  bool        // since takeGrowth
	stop   context.CancelFunc
}

// entrance is a way to one machine. The finder's lock guards it.
type entrance struct {
	origin
	routes
	failed     bool     // a call or a question has, since its last answer
	removed    bool     // or of a replaced store, as of the latest answer from any machine
	rival      bool     // it is of a trial, or the like
	shunned    []string // the peers of a store that it has served beside the inbox
	missed     bool     // missing has heard of it, since its last routes
	asking     bool
	askedAt    time.Time
	answeredAt time.Time
	took       time.Duration
}

// origin is the start of a URL.
type origin struct{ scheme, host string }

func originsOf(scheme string, hosts []string) (origins []origin) {
	for _, host := range hosts {
		origins = append(origins, origin{scheme, host})
	}
	return origins
}

func (f *finder) add(origins []origin) {
	for _, u := range origins {
		if len(f.places) <= plan.MaxMachines && !slices.ContainsFunc(f.places, func(p *entrance) bool { return p.origin == u }) {
			f.places, f.grown = append(f.places, &entrance{origin: u}), true
		}
	}
}

// use counts a call as under way, until what it returns is called.
func (f *finder) use() (done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.calls, f.called = f.calls+1, true; f.stop == nil {
		var ctx context.Context
		ctx, f.stop = context.WithCancel(context.Background())
		go f.keepAsking(ctx)
	}
	return sync.OnceFunc(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.calls--
	})
}

func (f *finder) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.calls == 0 {
		f.rest()
	}
}

func (f *finder) rest() {
	if f.stop != nil {
		f.stop()
		f.stop = nil
	}
}

func (f *finder) keepAsking(ctx context.Context) {
	for idle := time.Duration(0); ; idle += askStep {
		f.mu.Lock()
		if f.calls > 0 || f.called {
			idle, f.called = 0, false
		} else if idle > longestAsk && ctx.Err() == nil {
			f.rest()
		}
		for _, p := range f.places {
			if idle < askEvery && !p.asking && time.Since(p.askedAt) >= askEvery {
				p.asking, p.askedAt = true, time.Now()
				go f.askOnce(ctx, p)
			}
		}
		if f.mu.Unlock(); !pause.For(ctx, askStep) {
			return
		}
	}
}

func (f *finder) askOnce(ctx context.Context, p *entrance) {
	limited, cancel := context.WithTimeout(ctx, longestAsk)
	defer cancel()
	answer, err := f.ask(limited, p.origin)
	cancelled := errors.Is(limited.Err(), context.Canceled)
	if f.missing != nil && !cancelled && f.isNewlyMissed(p, answer) {
		f.missing(p.host, cmp.Or(err, errNoRoutes))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.asking = false; cancelled {
		return
	} else if p.failed = err != nil; p.failed {
		f.noteIfSettled()
		return
	}
	p.routes, p.answeredAt, p.took, f.shards = answer, time.Now(), time.Since(p.askedAt), max(f.shards, answer.Shards)
	f.noteRivals(p)
	f.noteRemoved()
	if offered := f.offered(answer); len(offered) > 0 && answer.reaches(anyShard) && !p.removed {
		others := slices.DeleteFunc(f.places[1:], func(other *entrance) bool { return other.failed && !slices.Contains(offered, other.origin) })
		f.places = f.places[:1+len(others)]
		f.add(offered)
	}
	f.noteIfSettled()
}

// isNewlyMissed passes over a place that no machine offers, such as a loopback API where no machine runs.
func (f *finder) isNewlyMissed(p *entrance, answer routes) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := p.missed
	p.missed = answer.Shards == 0 && (before || slices.ContainsFunc(f.places, func(other *entrance) bool {
		return other != p && !other.failed && slices.Contains(f.offered(other.routes), p.origin)
	}))
	return p.missed && !before
}

func (r routes) reaches(shard int) bool {
	return slices.Contains(r.Reaches, shard) || shard == anyShard && len(r.Reaches) == r.Shards && r.Shards > 0
}

// isSilent needs another machine's answer, since a slow line delays them all.
func (f *finder) isSilent(p *entrance) bool {
	owed := time.Since(p.askedAt)
	return p.asking && owed >= leastSilence && slices.ContainsFunc(f.places, func(other *entrance) bool {
		return other.Shards > 0 && other.answeredAt.After(p.askedAt.Add(leastSilence/2)) && owed >= silenceFactor*other.took
	})
}

// noteRemoved takes the word of any machine that serves the latest store. Removed machines that come back together from snapshots
// do not know it themselves, and nor do those whose store a restore has replaced. Their numbers are another map's.
func (f *finder) noteRemoved() {
	serves := func(p *entrance) bool { return p.serves() && !p.rival }
	for _, p := range f.places {
		if serves(p) {
			f.syncs = max(f.syncs, p.Syncs)
		}
	}
	isReplaced := func(p *entrance) bool { return p.Syncs != 0 && p.Syncs+store.EraSyncs/2 < f.syncs }
	var numbers []int
	for _, p := range f.places {
		if serves(p) && !isReplaced(p) && len(p.Removed) > len(numbers) {
			numbers = p.Removed
		}
	}
	for _, p := range f.places {
		p.removed = p.rival || isReplaced(p) || slices.Contains(numbers, p.Machine)
	}
}

// choose returns the best place for a shard among those that a call has yet to try, or nil.
func (f *finder) choose(shard int, tried []*entrance) (best *entrance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var bestRank [5]int
	for _, p := range f.places {
		if p.removed && len(tried) > 0 {
			continue
		}
		rank := [5]int{oneIf(!p.removed), oneIf(!p.failed && !f.isSilent(p)), oneIf(slices.Contains(p.Leads, shard)), oneIf(p.reaches(shard)), len(p.Reaches)}
		if !slices.Contains(tried, p) && (best == nil || slices.Compare(rank[:], bestRank[:]) > 0) {
			best, bestRank = p, rank
		}
	}
	return best
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

// mayDoBetter reports whether a call that one place has refused is worth making at another.
func (f *finder) mayDoBetter(other, refuser *entrance, shard int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return other.Shards == 0 || other.reaches(shard) || len(other.Reaches) > len(refuser.Reaches)
}

// isDeserted reports whether a call should leave a place: it is silent, or it alone is cut off from the store.
func (f *finder) isDeserted(p *entrance) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	useless := p.Shards > 0 && len(p.Reaches) == 0 || p.failed && time.Since(p.answeredAt) > longestAsk
	return f.isSilent(p) || useless && slices.ContainsFunc(f.places, func(other *entrance) bool {
		return !other.failed && len(other.Reaches) > 0 && time.Since(other.answeredAt) < leastSilence
	})
}

// leave passes over a place until it has answered again.
func (f *finder) leave(p *entrance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p.failed = true
}

// known returns the number of shards, or 0, and that of the places.
func (f *finder) known() (shards, places int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.shards, len(f.places)
}

// takeGrowth returns every place's HOST:PORT, and whether any is new since the last call.
func (f *finder) takeGrowth() (hosts []string, grown bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.places {
		hosts = append(hosts, p.host)
	}
	grown, f.grown = f.grown, false
	return hosts, grown
}
