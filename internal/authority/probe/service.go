package probe

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/message"
)

const (
	// chatLimit is the time for a new circuit, a TLS handshake, a message and its answer.
	chatLimit = 3 * time.Second
	// Bulk also gets the time that it takes at this part of the slowest relay that must carry it all.
	leastBulkShare = 0.1
	// BulkSize is the mean size of a bulk probe.
	BulkSize = 64 << 10

	// What a destination is, is asked again after this long, or after retryIdentity if it was no inbox.
	identityLife, retryIdentity = 10 * time.Minute, 30 * time.Second
)

// Service tests that relays carry data, with circuits like any user's.
type Service struct {
	client    *client.Client
	directory *directory.Tracker
	dial      fetch.Dial
	bulkTimes recentTimes

	mu      sync.Mutex
	inboxes map[string]identity // by destination
}

// identity is what a destination has shown a direct connection, which no exit could forge.
type identity struct {
	key     keys.ID // zero unless it is an inbox
	expires time.Time
}

// NewService returns a Service that builds circuits with c, and reaches destinations directly with dial.
func NewService(c *client.Client, tracker *directory.Tracker, dial fetch.Dial) *Service {
	return &Service{client: c, directory: tracker, dial: dial, inboxes: map[string]identity{}}
}

// Try returns nil if the path carried chat, or bulk, to the destination and back in time. A destination
// that is no inbox is sent nothing, and the exit need only connect to it.
func (s *Service) Try(ctx context.Context, p path.Path, destination string, bulk bool) error {
	inbox := s.inboxAt(ctx, destination)
	request, limit := drawRequest(p, bulk)
	if bulk {
		limit = max(limit, s.bulkTimes.limit())
		defer s.bulkTimes.note(time.Now())
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	user, err := s.client.NewUser("")
	if err != nil {
		return err
	}
	defer user.Close()
	conn, err := user.DialPath(ctx, p, destination)
	if err != nil {
		return err
	}
	defer conn.Close()
	if inbox == (keys.ID{}) {
		return conn.Established(ctx)
	}
	defer context.AfterFunc(ctx, conn.Abort)()
	err = request.SendAsSource(ctx, conn, inbox, message.PrekeyFor(s.directory.Prekeys(), inbox, destination, s.directory.Now()))
	if errors.Is(err, message.ErrWrongInbox) {
		s.doubt(destination)
	}
	return err
}

// drawRequest returns the sizes of a message with its receipt, or of an upload or a download, and their time limit.
func drawRequest(p path.Path, bulk bool) (message.Probe, time.Duration) {
	request := message.Probe{Up: 200 + rand.Uint32N(1500), Down: 100 + rand.Uint32N(100)}
	if !bulk {
		return request, chatLimit
	}
	size := BulkSize*3/4 + rand.Uint32N(BulkSize/2)
	if rand.IntN(2) == 0 {
		request.Up = size
	} else {
		request.Down = size
	}
	var middles uint32
	for _, leg := range p.Legs {
		middles += leg.Middle.CapacityKbit
	}
	bytesPerSecond := leastBulkShare * 1000 / 8 * float64(max(min(p.Entry.CapacityKbit, middles, p.Exit.CapacityKbit), 250))
	return request, chatLimit + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
}

// Split returns p with only one of its legs, and with all but that one. Each leg keeps its
// place and share, so that its middle sees what it would in a user's circuit.
func Split(p path.Path, leg int) (only, without path.Path) {
	only, without = p, p
	only.Legs, without.Legs = slices.Clone(p.Legs), slices.Clone(p.Legs)
	for i := range p.Legs {
		if i == leg {
			without.Legs[i].Middle = consensus.Relay{}
		} else {
			only.Legs[i].Middle = consensus.Relay{}
		}
	}
	return only, without
}

func (s *Service) inboxAt(ctx context.Context, destination string) keys.ID {
	s.mu.Lock()
	known, now := s.inboxes[destination], time.Now()
	due := now.After(known.expires)
	if due { // others go on with what is known
		s.inboxes[destination] = identity{known.key, now.Add(retryIdentity)}
	}
	s.mu.Unlock()
	if !due {
		return known.key
	}
	key, err := s.identify(ctx, destination)
	if err != nil {
		return known.key // an inbox that is down for a moment is still one
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inboxes[destination] = identity{key, now.Add(identityLife)}
	return key
}

func (s *Service) identify(ctx context.Context, destination string) (keys.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, chatLimit)
	defer cancel()
	raw, err := s.dial(ctx, "tcp", destination)
	if err != nil {
		return keys.ID{}, err
	}
	defer raw.Close()
	return message.Identify(ctx, raw)
}

// doubt makes the next probe ask the destination again, whose key may have changed.
func (s *Service) doubt(destination string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inboxes[destination] = identity{key: s.inboxes[destination].key}
}
