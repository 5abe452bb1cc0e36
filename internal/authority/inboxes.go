package authority

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

// A server that takes a connection and offers no prekey is left alone for four times as long each time. It is
// asked again at all since it may be a proxy, in front of an inbox that has yet to start.
const firstRespite, longestRespite = 4 * time.Second, 6 * time.Hour

var errNoInbox = errors.New("the destination is not known to be an inbox")

// inboxFinder tells inboxes from other servers by who offers a prekey, so that probes spare the others.
type inboxFinder struct {
	mu   sync.Mutex
	seen map[string]sighting // by the charter's destinations
}

type sighting struct {
	inbox   bool // for good, since one that is down is still an inbox
	respite time.Duration
	until   time.Time
}

func (f *inboxFinder) of(destination string) sighting {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen[destination]
}

// note records how a destination that took a connection answered.
func (f *inboxFinder) note(destination string, offered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.seen == nil {
		f.seen = map[string]sighting{}
	}
	if last := f.seen[destination]; offered {
		f.seen[destination] = sighting{inbox: true}
	} else if !last.inbox {
		respite := min(max(4*last.respite, firstRespite), longestRespite)
		f.seen[destination] = sighting{respite: respite, until: time.Now().Add(respite)}
	}
}

// pick returns a destination for a service probe, or "". Only for want of an inbox is it another server, which is sent nothing.
func (f *inboxFinder) pick(doc *consensus.Document) string {
	if doc == nil {
		return ""
	}
	choices := plainDestinations(doc.Destinations)
	if inboxes := slices.DeleteFunc(slices.Clone(choices), func(d string) bool { return !f.of(d).inbox }); len(inboxes) > 0 {
		choices = inboxes
	}
	if len(choices) == 0 {
		return ""
	}
	return choices[rand.IntN(len(choices))]
}

// onlyInboxes returns a dial that refuses every other destination.
func (f *inboxFinder) onlyInboxes(dial fetch.Dial) fetch.Dial {
	return func(ctx context.Context, protocol, destination string) (net.Conn, error) {
		if !f.of(destination).inbox {
			return nil, errNoInbox
		}
		return dial(ctx, protocol, destination)
	}
}
