package mesh

import (
	"context"
	"errors"
	"time"

	"lanternpost/inbox/internal/pause"
)

// claimEvery is how often a machine whose place is only claimed calls that place's address.
const claimEvery = 2 * time.Second

// ErrTaken ends a mesh whose place is another process's.
var ErrTaken = errors.New("another process answers at this peer's address")

// checkClaim calls this machine's own address. Whoever answers there is the one that the others reach, and this process does not answer itself.
func (m *Mesh) checkClaim(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	self := uint16(m.Self)
	if _, _, theirs, _, err := m.dial(ctx, m.addressOf(m.Self), hello{From: self, To: self, Terms: m.ownCall}); err == nil && theirs.From == self && theirs.Terms == m.Terms {
		return ErrTaken
	}
	return nil
}

// watchClaim goes on checking, since the other process may have been down at first.
func (m *Mesh) watchClaim(ctx context.Context) (err error) {
	for err == nil && pause.For(ctx, claimEvery) {
		err = m.checkClaim(ctx)
	}
	return err
}
