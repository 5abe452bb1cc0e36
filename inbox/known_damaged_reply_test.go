//go:build knownbugs

package inbox

import (
	"context"
	"testing"
	"time"

	"lanternpost/internal/message"
)

func TestKnownBugDamagedReplyLooksLikeOutage(t *testing.T) {
	m, spoilt := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.send(m.sources[0], "ask"))
	check(m.sources[0].Close())
	state := m.sources[0].State()
	must(m.Post(m.ctx, Outgoing{Stream: state.ID(), Body: spoilt}))
	m.damage(spoilt)

	source := m.resumeVia(state, m.dial)
	m.eventually("the damage to be met", m.metDamage.Load)
	check(m.send(source, "the inbox is up"))
	ctx, cancel := context.WithTimeout(m.ctx, 3*time.Second)
	defer cancel()
	if _, err := source.Receive(ctx); ctx.Err() != nil {
		t.Errorf("the inbox has met the damage, but its source is told nothing: %v", err)
	}
}
