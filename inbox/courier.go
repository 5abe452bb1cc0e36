package inbox

import (
	"sync"
	"sync/atomic"
	"time"
)

// To wake a goroutine, and often a thread, for each receipt costs half as much as to write it. So when a commit has many
// answers, a few goroutines write them one after another. A reply and a receipt for one source then also share a write.
const (
	// The first promptAnswers in each roundGap leave at once, and the others at its end.
	promptAnswers = 4
	roundGap      = time.Millisecond
	// A round has a goroutine for every roundShare answers.
	roundShare = 64
	// A write may wait for its source. So after roundPatience, each answer that is left gets a goroutine of its own.
	roundPatience = 10 * time.Millisecond
)

// addressee is a connection that has an answer.
type addressee interface {
	// deliver writes it, which waits for nothing but the source.
	deliver()
}

// courier sends sessions' answers.
type courier struct {
	crew *crew

	mu      sync.Mutex
	since   time.Time
	prompt  int // since then
	waiting []addressee
}

// post never waits.
func (c *courier) post(to addressee) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.since) >= roundGap {
		c.since, c.prompt = now, 0
	}
	if len(c.waiting) == 0 && c.prompt < promptAnswers {
		c.prompt++
		c.crew.run(to.deliver)
	} else if c.waiting = append(c.waiting, to); len(c.waiting) == 1 {
		time.AfterFunc(roundGap, c.startRound)
	}
}

func (c *courier) startRound() {
	c.mu.Lock()
	all := c.waiting
	c.waiting, c.since, c.prompt = nil, time.Now(), promptAnswers
	c.mu.Unlock()
	var taken atomic.Int64
	takeEach := func(use func(addressee)) {
		for n := taken.Add(1); n <= int64(len(all)); n = taken.Add(1) {
			use(all[n-1])
		}
	}
	overdue := time.AfterFunc(roundPatience, func() { takeEach(func(to addressee) { c.crew.run(to.deliver) }) })
	for range 1 + len(all)/roundShare {
		c.crew.run(func() {
			takeEach(addressee.deliver)
			overdue.Stop()
		})
	}
}
