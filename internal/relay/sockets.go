package relay

import "sync"

// Each connection to a destination may always have this much of the kernel's memory, which is enough to
// receive TCP's first window. What it has beyond that comes from a socketBudget.
const leastReadBuffer, leastWriteBuffer = 16 << 10, 8 << 10

// firstReadBuffer receives TCP's first two windows. A budget is ample if a quarter of it holds hundreds of those.
const firstReadBuffer, ampleBudget = 64 << 10, 64 << 20

const leastBuffers = leastReadBuffer + leastWriteBuffer

// SocketMemory returns how much of an exit's budget is for its sockets, which leaves the rest for Config.Memory.
// That is twice the rest's memoryPart or more. It covers the least buffers of all circuits, and both socketBudgets.
func SocketMemory(budget int64) int64 { return budget / 3 }

// socketBudget is the kernel's memory for one direction's buffers. It needs no other lock.
type socketBudget struct {
	least, size int
	spare       int // of size, which only stretch takes
	// lendable is Relay.lendable, for what may be taken beyond size.
	lendable func(quarters int64) int

	mu       sync.Mutex
	used     int
	bound    int // of used, by binding claims
	pledged  int // of used, for binding claims' later steps. The spare counts towards it.
	borrowed int // by binding claims, apart from used
}

// Downloads borrow their usual buffers until half of an exit's places are taken or lent. Paused ones may go on to three quarters.
const usualQuarters, pausedQuarters = 2, 3

func newSocketBudgets(part int64) (reading, writing *socketBudget) {
	return &socketBudget{least: leastReadBuffer, size: int(part / 2), spare: int(part / 8)}, &socketBudget{least: leastWriteBuffer, size: int(part / 8)}
}

// loanRoom must be called without the lock.
func (b *socketBudget) loanRoom(quarters int64) int {
	if b.lendable == nil {
		return 0
	}
	return b.lendable(quarters)
}

// short reports whether those who have no use for their claims should give them up.
func (b *socketBudget) short() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used > b.size/2
}

// first returns the read buffer of a new connection. The least would cost its first download a round trip of
// TCP's slow start. Most connections never download, so they get more only while memory is ample.
func (b *socketBudget) first() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size >= ampleBudget && b.used < b.size/4 {
		return firstReadBuffer
	}
	return b.least
}

// debt returns what has been taken beyond the size.
func (b *socketBudget) debt() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.used-b.size, 0) + b.borrowed
}

// claim is one buffer's part of a socketBudget.
type claim struct {
	budget *socketBudget
	extra  int // beyond the least
	// A binding claim cannot be taken back, so all such together take only half of the budget. It includes room for a pause's first steps.
	binding  bool
	bound    int // its part of the budget's
	pledged  int // likewise
	borrowed int // likewise, of extra
}

// modestClaim is the most for a binding claim once the others have a quarter of the budget, so that a few cannot take the rest.
const modestClaim = 384 << 10

// mostStepRoom is enough for the segments by which the kernel rounds a window up.
const mostStepRoom = 32 << 10

// leastStep is a pause's first step, which lets in a segment or two. A binding claim holds it from the start, as a debt
// if need be, since an open circuit comes before a new one.
const leastStep = 5 << 10

// pledgedRoom is for what the least buffer's window has offered. A binding claim can always stretch that far.
const pledgedRoom = leastReadBuffer * 3 / 4

// pledge needs the budget's lock.
func (c *claim) pledge(bytes int) {
	b, more := c.budget, max(bytes, 0)-c.pledged
	b.used, b.pledged, c.pledged = b.used+more, b.pledged+more, c.pledged+more
}

// extraFor returns what a buffer of a size takes from the budget.
func (c *claim) extraFor(size int) int {
	extra := size - c.budget.least
	if c.binding {
		extra += min(extra/2, mostStepRoom)
	}
	return extra
}

// most returns the largest buffer that the claim could have now.
func (c *claim) most() int {
	b, room := c.budget, c.budget.loanRoom(usualQuarters)
	b.mu.Lock()
	defer b.mu.Unlock()
	return c.withLoan(c.mostOwn(), room)
}

// withLoan raises what the budget gives a binding claim to the usual buffer, if there is room to borrow the rest.
// Connections that rest would otherwise leave all later downloads the least.
func (c *claim) withLoan(own, room int) int {
	if c.binding && own < usualBuffer && c.extraFor(usualBuffer)-c.extraFor(own) <= c.borrowed+room {
		return usualBuffer
	}
	return own
}

// mostOwn returns the largest buffer that the budget itself has for the claim. It needs the lock.
func (c *claim) mostOwn() int {
	b := c.budget
	free := b.size - b.used + c.extra - c.borrowed + min(b.pledged, b.spare)
	most := min(free/4, free-b.spare)
	if c.binding {
		others := b.bound - c.bound
		most = min(most, b.size/2-others, max(b.size/4-others, modestClaim))
		most -= min(most/3, mostStepRoom)
	}
	return b.least + max(most, 0)
}

// stretch makes the claim cover a size with whatever is free or lendable but for kept, and reports whether it could.
func (c *claim) stretch(size, kept int) bool {
	b, loan := c.budget, c.budget.loanRoom(pausedQuarters)
	b.mu.Lock()
	defer b.mu.Unlock()
	more := max(size-b.least-c.extra, 0)
	if more > c.pledged+max(max(b.size-b.used, 0)+loan-kept, 0) {
		return false
	}
	b.used, c.extra = b.used+more, c.extra+more
	c.pledge(c.pledged - more)
	return true
}

// resize returns how large the buffer may be. What it still holds from a larger size stays counted.
func (c *claim) resize(want, held int) (size int) {
	b, room := c.budget, c.budget.loanRoom(usualQuarters)
	b.mu.Lock()
	defer b.mu.Unlock()
	own := c.mostOwn()
	size = min(max(want, b.least), c.withLoan(own, room))
	extra, bound := max(c.extraFor(size), min(c.extraFor(held), c.extra)), 0
	borrowed := max(c.extraFor(size)-c.extraFor(own), min(extra-c.extraFor(own), c.borrowed), 0)
	c.pledge(0)
	if open := want+held > 0; c.binding && open {
		bound, extra = extra-borrowed, max(extra, leastStep)
		c.pledge(pledgedRoom - extra)
	}
	b.used += extra - borrowed - (c.extra - c.borrowed)
	b.borrowed, c.extra, c.borrowed = b.borrowed-c.borrowed+borrowed, extra, borrowed
	b.bound, c.bound = b.bound-c.bound+bound, bound
	return size
}
