package relay

import (
	"context"
	"time"
)

// A circuit that asks the exit to persist waits this long for its destination, which is tried once in retryGap.
const persistLimit, retryGap = 10 * time.Second, 200 * time.Millisecond

// outage is a destination that takes no connections. The circuits that wait for it
// take turns to try it, so the work does not grow with their number.
type outage struct {
	turn    chan struct{} // full while one of them tries
	over    chan struct{}
	waiting int
}

// dialDestination runs without the lock.
func (r *Relay) dialDestination(ctx context.Context, address string, persist bool) (TCPConn, error) {
	patience, cancel := context.WithTimeout(ctx, persistLimit)
	defer cancel()
	conn, err := r.call(ctx, address)
	for persist && mayPass(err) && patience.Err() == nil {
		o := r.joinOutage(address)
		select {
		case <-patience.Done():
		case <-o.over:
			conn, err = r.call(ctx, address)
		case o.turn <- struct{}{}:
			for mayPass(err) && o.pause(patience) {
				conn, err = r.call(ctx, address)
			}
			<-o.turn
		}
		r.leaveOutage(address, o, err == nil)
	}
	return conn, err
}

// pause reports whether there is time for another try.
func (o *outage) pause(patience context.Context) bool {
	select {
	case <-time.After(retryGap):
	case <-o.over:
	case <-patience.Done():
	}
	return patience.Err() == nil
}

func (r *Relay) joinOutage(address string) (o *outage) {
	r.locked(func() {
		if r.outages[address] == nil {
			r.outages[address] = &outage{turn: make(chan struct{}, 1), over: make(chan struct{})}
		}
		o = r.outages[address]
		o.waiting++
	})
	return o
}

func (r *Relay) leaveOutage(address string, o *outage, connected bool) {
	r.locked(func() {
		o.waiting--
		if r.outages[address] == o && (connected || o.waiting == 0) {
			delete(r.outages, address)
			close(o.over)
		}
	})
}
