package client

import (
	"net/netip"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/tunnel"
)

const (
	reportPeriod = 100 * time.Millisecond
	// A path that drops only large packets may deliver no cell, and a queue may take long to drain, so reports go on after either.
	afterTrouble = 5 * time.Second
)

// Routes is a socket that chooses its ways to the entries by how their links fare. [tunnel.Socket] describes the methods.
type Routes interface {
	Introduce(addr, addr6 netip.AddrPort)
	Report(addr netip.AddrPort, report tunnel.Report) (route int)
	Tunnels(addr netip.AddrPort) bool
	Resume()
}

// routeWatch tells the socket how a link fares, so that it can choose between UDP and
// TLS, and among the entry's addresses. It has a timer only while the link is in use.
type routeWatch struct {
	client     *Client
	link       *link.Link
	timer      clock.Timer
	route      int // as the socket last numbered it, plus one
	traffic    link.Traffic
	reportedAt clock.Time
	troubledAt clock.Time
	running    bool
}

// watchRoute begins with a guard's new link.
func (g *guard) watchRoute() {
	c := g.user.client
	if c.routes != nil {
		c.routes.Introduce(g.relay.Addr, g.relay.Addr6)
		g.route = &routeWatch{client: c, link: g.link}
		g.route.resume()
	}
}

// resume is called when the link carries a cell or misses a round trip.
func (w *routeWatch) resume() {
	if w != nil && !w.running {
		e := w.client.endpoint
		w.running, w.reportedAt = true, e.Now()
		e.Timers.WakeBy(&w.timer, w, clock.Lazy(e.Now()+reportPeriod))
	}
}

func (w *routeWatch) stop() {
	if w != nil {
		w.client.endpoint.Timers.Stop(&w.timer)
	}
}

// Wake implements clock.Waker.
func (w *routeWatch) Wake(now clock.Time) {
	total, last := w.link.Traffic(), w.traffic
	report := tunnel.Report{Silence: w.link.Silence(), Allowance: w.link.Allowance(), Traffic: tunnel.Traffic{
		Sent: total.Sent - last.Sent, Lost: total.Lost - last.Lost, Received: total.Received - last.Received,
		Missed: total.Missed - min(last.Missed, total.Missed), Delivered: total.Delivered - last.Delivered,
	}}
	report.Queued = total.QueuedOutAt != last.QueuedOutAt || total.QueuedInAt != last.QueuedInAt
	if total.Limited {
		report.Limited = now - w.reportedAt
	}
	route := w.client.routes.Report(w.link.Addr(), report) + 1
	if w.route != 0 && route != w.route && w.link.Open() {
		w.link.PathChanged()
	}
	w.link.SetTunnelled(w.client.routes.Tunnels(w.link.Addr()))
	w.route, w.traffic, w.running = route, total, false
	if report.Lost+report.Missed > 0 || report.Queued {
		w.troubledAt = now
	}
	if report.Silence > 0 || total.Limited || now-w.troubledAt < afterTrouble {
		w.resume()
	}
}
