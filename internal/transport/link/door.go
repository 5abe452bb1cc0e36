package link

import (
	"sync"
	"time"

	"lanternpost/internal/base/clock"
)

// Run is overdue when its work has waited for longer than a nap explains. It may then keep
// all other goroutines out for longestHold, so that a flood of packets only slows them.
const overdue, longestHold = 2 * mostUnread, 250 * time.Millisecond

// door lets goroutines into an Endpoint one at a time, and none while Run is overdue.
//
// The runtime gives Run one turn among all the goroutines that have work. In a crowd of thousands its
// socket would overflow between turns, and the losses would add to the work. So the crowd waits here instead.
type door struct {
	queue   sync.Mutex // is held by the goroutine that is inside, or is next
	opened  sync.Cond
	running bool
	// crowded says that the goroutine inside has stood long, so others are standing too.
	crowded bool
	// shutAt is when the next goroutine began to wait for Run, or zero.
	shutAt clock.Time
	// openedAt is when Run last had read all, or had had its turn.
	openedAt clock.Time
}

// Lock takes the Endpoint and advances its time.
func (e *Endpoint) Lock() {
	d := &e.door
	var came clock.Time
	if !d.queue.TryLock() {
		came = time.Since(e.started)
		d.queue.Lock()
	}
	e.enter()
	d.crowded = d.running && came != 0 && e.now-came > overdue
	due := e.deadline
	if e.backlogged {
		due = d.openedAt
	}
	if d.running && e.now-due > overdue && (d.crowded || e.socket.Polling()) {
		d.shutAt = e.now
		e.setDeadline(e.now)
		for d.shutAt != 0 {
			d.opened.Wait()
		}
		e.advance()
	}
	if came != 0 {
		e.access.stood(e.now - came)
	}
}

// Unlock runs the timers, sends what may be sent, and releases the Endpoint. A busy
// one leaves that to Run, so that many goroutines' cells share packets and system calls.
func (e *Endpoint) Unlock() {
	if !e.door.crowded && !e.socket.Polling() {
		e.work()
	} else if e.deadline > e.now {
		e.setDeadline(e.now)
	}
	e.leave()
}

// enter is Run's Lock.
func (e *Endpoint) enter() {
	e.mu.Lock()
	e.advance()
}

func (e *Endpoint) leave() {
	e.mu.Unlock()
	e.door.queue.Unlock()
}

// ran follows each of Run's turns. A goroutine waits only for the packets that came before it,
// since a node that is short of CPU may never catch up with the rest.
func (d *door) ran(now, readUntil clock.Time) {
	if now-readUntil <= mostUnread || d.shutAt != 0 && (readUntil >= d.shutAt || now-d.shutAt > longestHold) {
		d.openedAt, d.shutAt = now, 0
		d.opened.Signal()
	}
}

// setRunning says whether there is a Run to wait for.
func (e *Endpoint) setRunning(running bool) {
	e.enter()
	defer e.mu.Unlock()
	e.door.running = running
	e.door.ran(e.now, e.now)
}
