package socks

import (
	"errors"
	"maps"
	"sync"
	"time"

	"lanternpost"
)

const (
	// keepIdle outlasts a path, so that forgetting a username causes no extra draw.
	keepIdle      = 30 * time.Minute
	maxIdentities = 1 << 16
)

var errTooManyNames = errors.New("too many usernames in use")

// identities holds a Client for each recent username.
type identities struct {
	mu     sync.Mutex
	byName map[string]*identity
	swept  time.Time
}

type identity struct {
	client *lanternpost.Client
	users  int
	usedAt time.Time
}

func (ids *identities) acquire(
	name string, now time.Time, create func(name string) (*lanternpost.Client, error),
) (client *lanternpost.Client, release func(now time.Time), err error) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.sweep(now)
	id := ids.byName[name]
	if id == nil {
		if len(ids.byName) >= maxIdentities {
			return nil, nil, errTooManyNames
		}
		id = new(identity)
		if id.client, err = create(name); err != nil {
			return nil, nil, err
		}
		if ids.byName == nil {
			ids.byName = map[string]*identity{}
		}
		ids.byName[name] = id
	}
	id.users++
	return id.client, func(now time.Time) {
		ids.mu.Lock()
		defer ids.mu.Unlock()
		id.users, id.usedAt = id.users-1, now
	}, nil
}

func (ids *identities) sweep(now time.Time) {
	if now.Sub(ids.swept) < time.Minute {
		return
	}
	ids.swept = now
	maps.DeleteFunc(ids.byName, func(_ string, id *identity) bool {
		idle := id.users == 0 && now.Sub(id.usedAt) > keepIdle
		if idle {
			_ = id.client.Close()
		}
		return idle
	})
}

func (ids *identities) closeAll() {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	for _, id := range ids.byName {
		_ = id.client.Close()
	}
	clear(ids.byName)
}
