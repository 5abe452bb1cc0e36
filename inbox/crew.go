package inbox

import "sync"

// mostIdleHands bounds the memory of their stacks.
const mostIdleHands = 1024

// crew runs short jobs on goroutines that it keeps. A new one would first have to grow its stack several times.
type crew struct {
	mu        sync.Mutex
	idle      []chan func() // the last has worked most recently
	dismissed bool
}

// run starts a job at once.
func (c *crew) run(job func()) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.work(job)
		return
	}
	hand := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	hand <- job
}

func (c *crew) work(job func()) {
	for hand := make(chan func(), 1); job != nil; job = <-hand {
		if job(); !c.rest(hand) {
			return
		}
	}
}

func (c *crew) rest(hand chan func()) (kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept = !c.dismissed && len(c.idle) < mostIdleHands; kept {
		c.idle = append(c.idle, hand)
	}
	return kept
}

// release ends the idle goroutines, and if forGood is set, each other one after its job.
func (c *crew) release(forGood bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, hand := range c.idle {
		close(hand)
	}
	c.idle, c.dismissed = nil, c.dismissed || forGood
}

// help starts the saver or the sender.
func (s *session) help(job func()) {
	s.helpers.Add(1)
	s.in.crew.run(func() {
		defer s.helpers.Done()
		job()
	})
}
