package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/directory/consensus"
)

// An exit keeps one connection ready for each distant inbox that the consensus calls roomy, so that a new stream does not wait for TCP's handshake.
// It does so whether or not anyone uses that inbox, or a client could time its dial to learn that somebody has.
const (
	distant = 50 * time.Millisecond // a handshake's length
	// readyLife leaves a stream most of the minute for which an inbox waits for its hello.
	readyLife = 25 * time.Second
	// renewalLead is the least time that a successor has to connect.
	renewalLead = time.Second
	// An inbox is called again after about so long, if it failed or was near.
	failedPause, nearPause = 10 * time.Second, time.Hour
)

// readyConn is a connection that nobody has used. Its keeper reads it, to learn if it ends.
type readyConn struct {
	TCPConn
	sound chan bool
}

// readyConns holds at most one for each address.
type readyConns struct{ byAddress sync.Map }

// keepReady follows the consensus. It runs without the lock.
func (r *Relay) keepReady(ctx context.Context) {
	keepers := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		changed := r.config.Directory.Changed()
		var wanted []string
		if doc := r.config.Directory.Current(); doc != nil && r.faces(consensus.Exit) {
			wanted = doc.Roomy()
		}
		for address, stop := range keepers {
			if !slices.Contains(wanted, address) {
				stop()
				delete(keepers, address)
			}
		}
		for _, address := range wanted {
			if keepers[address] == nil {
				keeping, stop := context.WithCancel(ctx)
				keepers[address] = stop
				r.workers.Go(func() { r.keepOneReady(keeping, address) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// keepOneReady calls again once a connection is taken, old or broken.
func (r *Relay) keepOneReady(ctx context.Context, address string) {
	for pause := rand.N(time.Second); ; { // exits learn of an inbox in the same instant
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		pause = r.offerReady(ctx, address)
		pause = time.Duration(float64(pause) * (0.5 + rand.Float64()))
	}
}

// offerReady makes one connection ready, and returns how long to wait with the next. An old one stays until that replaces it.
func (r *Relay) offerReady(ctx context.Context, address string) time.Duration {
	began := time.Now()
	dialling, cancel := context.WithTimeout(ctx, connectTimeout)
	doubt := time.AfterFunc(slowDial, func() { r.doubtReady(address) })
	conn, err := r.call(dialling, address)
	doubt.Stop()
	if cancel(); err != nil {
		return failedPause
	} else if time.Since(began) < distant {
		_ = conn.Close()
		return nearPause
	}
	ready, ended := &readyConn{conn, make(chan bool, 1)}, make(chan bool, 1)
	_ = conn.SetReadDeadline(time.Now().Add(readyLife))
	if old, replaced := r.ready.byAddress.Swap(address, ready); replaced {
		_ = old.(*readyConn).Close()
	}
	r.workers.Go(func() { ended <- r.ready.hold(ctx, address, ready) })
	select {
	case sound := <-ended:
		if !sound {
			return failedPause
		}
	case <-time.After(readyLife - renewalLead - rand.N(readyLife/4)):
	}
	return 0
}

// doubtReady follows a slow call. The machine may have been cut off since the last connection was made.
func (r *Relay) doubtReady(address string) {
	if old := r.ready.take(address); old != nil {
		_ = old.Close()
	}
	r.endpoint.Post(func() { r.warnUnproven(address) })
}

// hold waits until a connection is taken, replaced, too old or broken. It reports whether it was still sound.
func (c *readyConns) hold(ctx context.Context, address string, ready *readyConn) bool {
	stop := context.AfterFunc(ctx, func() { _ = ready.SetReadDeadline(time.Now()) })
	_, err := ready.Read(make([]byte, 1))
	sound := stop() && errors.Is(err, os.ErrDeadlineExceeded)
	if untaken := c.byAddress.CompareAndDelete(address, ready); untaken || !sound {
		_ = ready.Close()
	}
	ready.sound <- sound
	return sound
}

// take returns the connection that is ready, or nil.
func (c *readyConns) take(address string) TCPConn {
	found, _ := c.byAddress.LoadAndDelete(address)
	ready, _ := found.(*readyConn)
	if ready == nil {
		return nil
	} else if _ = ready.SetReadDeadline(time.Now()); !<-ready.sound {
		return nil
	}
	_ = ready.SetReadDeadline(time.Time{})
	return ready.TCPConn
}
