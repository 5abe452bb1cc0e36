package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
)

// Machines that were removed, and then start from old disks, know only each other and could form a mesh of their own.
// So the present ones call them for a time, and a machine that has rebooted waits for such a call before it makes any link.

// Notice is a call to such a machine.
type Notice struct {
	Address      string
	From, To     int
	Terms        [32]byte
	Introduction []byte
}

// rebootPause leaves time for two such calls.
const rebootPause = 3 * knockPause

// awaitNews ends early once a machine calls that has waited already, or had no need to.
func (m *Mesh) awaitNews(ctx context.Context) {
	if m.Rebooted {
		select {
		case <-m.called:
		case <-time.After(rebootPause):
		case <-ctx.Done():
		}
	}
}

func (m *Mesh) noteCall() {
	select {
	case m.called <- struct{}{}:
	default:
	}
}

// tellRemoved hears nothing of the answers, which may be of another store. It gives up an address that has passed to a stranger.
func (m *Mesh) tellRemoved(ctx context.Context) {
	var strangers sync.Map
	var calls sync.WaitGroup
	defer calls.Wait()
	for m.Removed != nil && pause.For(ctx, knockPause) {
		if !m.isFirstInReach() {
			continue
		}
		for _, notice := range m.Removed() {
			if _, given := strangers.Load(notice.Address); given {
				continue
			}
			calls.Go(func() {
				call, hangUp := context.WithCancel(ctx)
				defer hangUp()
				mine := hello{From: uint16(notice.From), To: uint16(notice.To), Terms: notice.Terms, Settings: m.Settings}
				_, _, _, _, err := m.greet(call, notice.Address, func() []byte { return greeting(mine, notice.Introduction) })
				if _, notTLS := errors.AsType[tls.RecordHeaderError](err); notTLS || errors.Is(err, ErrWrongKey) {
					strangers.Store(notice.Address, true)
				}
			})
		}
	}
}

func (m *Mesh) isFirstInReach() bool {
	for machine := range m.Self {
		if m.linkTo(machine) != nil {
			return false
		}
	}
	return m.addressOf(m.Self) != ""
}
