package check

import (
	"time"

	"lanternpost/internal/lab/journal"
)

// aftermath is how long after its end a fault may still break a new connection.
const aftermath = 10 * time.Second

type connection struct {
	dialled          journal.Event
	exit             string
	connected, ended bool
}

// outages tells when each host last had a fault.
type outages struct {
	roles  map[string]string
	struck map[string]bool // by the lab
	silent map[string]bool // with its machine
	mended map[string]time.Time
}

// excuse reports whether a fault could have reached the connection's proxy,
// entry or exit. Nobody outside knows which entry it has, so any counts.
func (o outages) excuse(c *connection) bool {
	for host, role := range o.roles {
		onPath := host == c.dialled.Host || host == c.exit || role == "entry" || role == "exit" && c.exit == ""
		if onPath && (o.struck[host] || o.silent[host] || o.mended[host].Add(aftermath).After(c.dialled.Time)) {
			return true
		}
	}
	return false
}

func (o outages) apply(e journal.Event) {
	ongoing := o.struck
	if e.Text == journal.Unreachable {
		ongoing = o.silent
	}
	ongoing[e.Host] = e.Kind == journal.Struck
	if e.Kind != journal.Struck {
		o.mended[e.Host] = e.Time
	}
}

func (v Verdict) connections(events []journal.Event) {
	faults := outages{map[string]string{}, map[string]bool{}, map[string]bool{}, map[string]time.Time{}}
	exitAt, authorityAt := map[string]string{}, map[string]bool{}
	all := map[string]*connection{}
	for _, e := range events {
		if e.Kind == journal.Dialled {
			all[e.Stream] = &connection{dialled: e}
		}
	}
	for _, e := range events {
		switch c := all[e.Stream]; e.Kind {
		case journal.Joined:
			faults.roles[e.Host] = e.Text
			switch e.Text {
			case "exit":
				exitAt[e.Peer] = e.Host
			case "authority":
				authorityAt[e.Peer] = true
			}
		case journal.Struck, journal.Mended:
			faults.apply(e)
		case journal.Rebooted:
			faults.apply(e)
			for _, c := range all {
				if !c.ended && c.dialled.Host == e.Host && c.dialled.Time.Before(e.Time) {
					c.ended = true
					v.Counts["connections whose program lost power"]++
				}
			}
		case journal.Declined:
			c.ended = true
			v.Counts["connections declined: "+e.Text]++
		case journal.Connected:
			c.connected = true
		case journal.Accepted:
			if e.Stream == journal.PrekeyRequest && authorityAt[e.Peer] {
				continue
			}
			if exitAt[e.Peer] == "" {
				v.broke(Leak, e, "%s, which is no exit, reached the destination", e.Peer)
			}
			if c == nil || c.exit != "" {
				v.broke(Bytes, e, "the destination got a connection that nobody made, or one twice")
				continue
			}
			c.exit = exitAt[e.Peer]
		case journal.ServiceEnd:
			v.ending(e)
		case journal.UserEnd:
			c.ended = true
			v.ending(e)
			v.Counts["connections "+string(e.Ending)]++
			if faults.excuse(c) {
				continue
			}
			v.Counts["connections whose ends had no fault"]++
			if e.Ending == journal.Broken {
				v.broke(Dropped, e, "after %v, through %s: %s", e.Time.Sub(c.dialled.Time), c.exit, e.Text)
			}
		}
	}
	for _, c := range all {
		if !c.ended {
			v.broke(Stuck, c.dialled, "the connection never ended (connected: %t, through %q)", c.connected, c.exit)
		}
	}
}

func (v Verdict) ending(e journal.Event) {
	v.Counts["connection bytes checked"] += int(e.Size)
	switch {
	case e.Ending == journal.Garbled, e.Size > e.Number:
		v.broke(Bytes, e, "wrong bytes within the first %d", e.Size)
	case e.Ending == journal.Clean && e.Size < e.Number:
		v.broke(SilentEnd, e, "a clean end after %d of %d bytes", e.Size, e.Number)
	}
}
