package socks

import (
	"maps"
	"sync"
	"time"

	"lanternpost"
)

const (
	// keepIdle outlasts a path, so that forgetting an identity causes no extra draw.
	keepIdle = 30 * time.Minute
	// maxIdentities is more than 65,535 open connections can use, at two each.
	maxIdentities = 1 << 17
)

// identityName is a login, which has its own path, or at a gateway a person, who
// has an entry.
type identityName struct {
	username, password string
	isPerson           bool
}

// identities holds a Client for each recent name.
type identities struct {
	mu      sync.Mutex
	byName  map[identityName]*identity
	sweptAt time.Time
	closing sync.WaitGroup
}

type identity struct {
	client      *lanternpost.Client
	connections int
	usedAt      time.Time
}

func (ids *identities) acquire(
	name identityName, now time.Time, create func() (*lanternpost.Client, error),
) (client *lanternpost.Client, release func(now time.Time), err error) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.sweep(now)
	id := ids.byName[name]
	if id == nil {
		id = new(identity)
		if id.client, err = create(); err != nil {
			return nil, nil, err
		}
		if ids.byName == nil {
			ids.byName = map[identityName]*identity{}
		}
		ids.byName[name] = id
	}
	id.connections++
	return id.client, func(now time.Time) {
		ids.mu.Lock()
		defer ids.mu.Unlock()
		id.connections--
		if now.After(id.usedAt) {
			id.usedAt = now
		}
	}, nil
}

// sweep forgets identities that have long been idle, and younger ones while there are too many.
func (ids *identities) sweep(now time.Time) {
	if now.Sub(ids.sweptAt) >= time.Minute {
		ids.sweptAt = now
		ids.forgetIdleSince(now.Add(-keepIdle))
	}
	for keep := keepIdle; keep > 0 && len(ids.byName) >= maxIdentities; keep /= 2 {
		ids.forgetIdleSince(now.Add(-keep))
	}
}

func (ids *identities) forgetIdleSince(since time.Time) {
	ids.forget(func(id *identity) bool { return id.connections == 0 && id.usedAt.Before(since) })
}

// forget closes in the background, since a Client may wait for its last bytes.
func (ids *identities) forget(due func(*identity) bool) {
	maps.DeleteFunc(ids.byName, func(_ identityName, id *identity) bool {
		if !due(id) {
			return false
		}
		ids.closing.Go(func() { _ = id.client.Close() })
		return true
	})
}

func (ids *identities) closeAll() {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.forget(func(*identity) bool { return true })
	ids.closing.Wait()
}
