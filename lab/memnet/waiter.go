package memnet

import (
	"sync"
	"time"
)

// waiter is where goroutines wait for a socket or a connection.
type waiter struct {
	network  *Network
	changed  sync.Cond
	alarm    alarm
	deadline time.Duration
}

func (w *waiter) init(n *Network) {
	w.network, w.changed.L, w.deadline = n, &n.mu, never
	w.alarm = alarm{agenda: &n.agenda, ring: w.wake}
}

func (w *waiter) wake() { w.changed.Broadcast() }

// wait releases the lock until wake is called, or until a time.
func (w *waiter) wait(until time.Duration) {
	w.alarm.set(until)
	w.network.agenda.arm()
	w.changed.Wait()
	w.network.catchUp()
}

func (w *waiter) expired() bool { return w.network.agenda.now >= w.deadline }

func (w *waiter) setDeadline(t time.Time) {
	n := w.network
	n.lock()
	defer n.unlock()
	w.deadline = n.agenda.since(t)
	w.alarm.set(w.deadline)
}
