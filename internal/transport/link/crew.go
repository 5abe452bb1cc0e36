package link

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
)

const (
	// crewBatch is how many packets one member of a crew hands to the next at a time.
	crewBatch = 128
	// So many batches may wait on each side of the lock, if they take at most crewPart of the cells' memory.
	leastDepth, mostDepth, crewPart = 2, 16, 8
	// batchCells is the memory of a batch each way, in cells.
	batchCells  = (2 + cellsAhead) * crewBatch
	mostSenders = 4
)

func crewDepth(cells int) int { return min(cells/crewPart/batchCells, mostDepth) }

// crew spreads a busy node's work over several cores. Run reads and opens packets, one goroutine takes the turns
// under the lock, and others seal and send. Only the turns decide anything, so no peer can tell that there is a crew.
type crew struct {
	empty, opened chan *delivery
	turns         sync.WaitGroup // of the deliveries that have been opened
	keys          keyring

	parcels []parcel // a ring, in which the outbox is that of next
	next    int
	senders []chan *parcel
	members sync.WaitGroup
}

// runCrew is Run's loop for as long as the node should spread its work.
func (e *Endpoint) runCrew() (err error) {
	c := e.hire()
	for err == nil && e.spread() {
		d := <-c.empty
		var n int
		if n, err = e.socket.Read(d.room); errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
		}
		d.datagrams, d.readAt = d.room[:n], time.Since(e.started)
		d.open(c.keys)
		c.turns.Add(1)
		c.opened <- d
		if n == 0 && !e.socket.Polling() { // only the turn sets the next deadline
			c.turns.Wait()
		}
	}
	e.dismiss(c)
	return err
}

func (e *Endpoint) hire() *crew {
	e.enter()
	defer e.mu.Unlock()
	depth := crewDepth(e.Cells.Limit)
	e.Cells.Limit -= depth * batchCells
	c := &crew{empty: make(chan *delivery, depth), opened: make(chan *delivery, depth), parcels: make([]parcel, depth), keys: newKeyring(e.Cells.Limit)}
	for i := range depth {
		c.empty <- &delivery{room: newBatch(crewBatch)}
		c.parcels[i].datagrams = newBatch(crewBatch)
	}
	for range min(max(runtime.GOMAXPROCS(0)-2, 1), mostSenders) {
		c.senders = append(c.senders, make(chan *parcel, depth))
	}
	for i := range c.senders {
		c.members.Go(func() { c.send(i, e.socket) })
	}
	go e.takeTurns(c)
	e.flush()
	e.crew, e.outbox, e.access.readAhead = c, c.parcels[0].datagrams[:0], depth*crewBatch
	return c
}

func (e *Endpoint) takeTurns(c *crew) {
	for d := range c.opened {
		e.turn(d)
		d.stock.Fill(cellsAhead * crewBatch)
		c.empty <- d
		c.turns.Done()
	}
}

// dismiss returns once all that was read has had its turn, and all that followed has been sent.
func (e *Endpoint) dismiss(c *crew) {
	c.turns.Wait()
	close(c.opened)
	e.enter()
	defer e.mu.Unlock()
	e.flush()
	for _, parcels := range c.senders {
		close(parcels)
	}
	c.members.Wait()
	e.Cells.EndRound(0)
	e.Cells.Limit += len(c.parcels) * batchCells
	e.crew, e.outbox, e.access.readAhead = nil, newBatch(batchSize)[:0], 0
}

// send is one sender's loop. Each has its own peers, so every peer's packets leave in order.
func (c *crew) send(sender int, socket udp.Socket) {
	var s sealer
	for p := range c.senders[sender] {
		if own := s.finish(p, sender, len(c.senders)); len(own) > 0 {
			socket.Write(own)
		}
		p.sent.Done()
	}
}

// handOver gives the outbox to the senders. It waits if they are a whole ring behind.
func (e *Endpoint) handOver() {
	c := e.crew
	p := &c.parcels[c.next]
	p.datagrams = e.outbox
	p.sent.Add(len(c.senders))
	for _, parcels := range c.senders {
		parcels <- p
	}
	c.next = (c.next + 1) % len(c.parcels)
	p = &c.parcels[c.next]
	p.sent.Wait()
	e.Cells.EndRound(len(c.parcels) - 1)
	e.outbox, p.seals, p.bodies = p.datagrams[:0], p.seals[:0], p.bodies[:0]
}

// awaitSenders returns once all that has been handed over is sent.
func (e *Endpoint) awaitSenders() {
	if c := e.crew; c != nil {
		for i := range c.parcels {
			c.parcels[i].sent.Wait()
		}
	}
}
