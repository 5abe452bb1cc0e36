package check

import (
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// lease is how long a silence must last before it may end a circuit.
const lease = 5 * time.Minute

// silences are the faults that leave a host's program as it was. Any other ends it.
var silences = []string{"pause", "cut", "swallows long packets", "garbles and repeats packets", journal.Unreachable}

type connection struct {
	dialled          journal.Event
	exit             string
	connected, ended bool
}

// outage is a fault of one host. It has no end while it lasts.
type outage struct {
	host, fault string
	from, to    time.Time
}

type outages struct {
	roles map[string]string
	all   []outage
}

// excuse reports whether a connection that ends now may break. It may if the program of its proxy or
// its exit has ended meanwhile, or if a host that it may have needed has been out for a whole lease.
func (o *outages) excuse(c *connection, now time.Time) bool {
	return slices.ContainsFunc(o.all, func(out outage) bool {
		if out.to.IsZero() {
			out.to = now
		}
		isEnd := out.host == c.dialled.Host || o.mayBeExit(c, out.host)
		switch {
		case out.to.Add(clockError).Before(c.dialled.Time):
			return false
		case out.to.Sub(out.from) >= lease:
			return isEnd || o.roles[out.host] == "entry"
		}
		return isEnd && !slices.Contains(silences, out.fault)
	})
}

// mayBeExit reports whether a host is the connection's exit, or is an exit while that is unknown.
func (o *outages) mayBeExit(c *connection, host string) bool {
	return host == c.exit || c.exit == "" && o.roles[host] == "exit"
}

func (o *outages) apply(e journal.Event) {
	switch e.Kind {
	case journal.Struck:
		o.all = append(o.all, outage{host: e.Host, fault: e.Text, from: e.Time})
	case journal.Rebooted:
		o.all = append(o.all, outage{host: e.Host, fault: "power cut", from: e.Time})
	}
	for i, out := range o.all { // A power cut ends the faults that the machine was inflicting on itself.
		mended := e.Kind == journal.Mended && out.fault == e.Text || e.Kind == journal.Rebooted && out.fault != journal.Unreachable
		if mended && out.host == e.Host && out.to.IsZero() {
			o.all[i].to = e.Time
		}
	}
}

func (v Verdict) connections(events []journal.Event) {
	faults := outages{roles: map[string]string{}}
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
			if e.Text == noReply && !faults.explainReset(c, e.Time) {
				v.broke(Dropped, e, "the proxy hung up without a reason, after %v", e.Time.Sub(c.dialled.Time))
			}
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
			if c != nil && c.connected && e.Ending == journal.Broken && !faults.excuse(c, e.Time) {
				v.broke(Dropped, e, "at the destination, through %s: %s", c.exit, e.Text)
			}
		case journal.UserEnd:
			c.ended = true
			v.ending(e)
			v.Counts["connections "+string(e.Ending)]++
			if faults.excuse(c, e.Time) {
				continue
			}
			v.Counts["connections that had no excuse to break"]++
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
