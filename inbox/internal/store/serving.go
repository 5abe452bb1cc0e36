package store

import "context"

// A held store may be set aside at any time, with whatever it has confirmed. So a change can be limited to a shard that serves.

type servingKey struct{}

// OnlyIfServing returns a context whose replies, withdrawals, deletions and bans get ErrHeld from a held shard.
func OnlyIfServing(ctx context.Context) context.Context {
	return context.WithValue(ctx, servingKey{}, true)
}

func needsServing(ctx context.Context) bool { return ctx.Value(servingKey{}) != nil }

// serving is part of a call that takes that wish to another machine.
type serving struct{ needed bool }

func (s *serving) wish() *serving { return s }

func (s *serving) servingFields(c *codec) {
	if !c.ended() {
		c.flags(&s.needed)
	}
}

type wisher interface{ wish() *serving }

func noteWish(ctx context.Context, c call) {
	if w, has := c.(wisher); has {
		w.wish().needed = needsServing(ctx)
	}
}

func withWish(ctx context.Context, c call) context.Context {
	if w, has := c.(wisher); has && w.wish().needed {
		return OnlyIfServing(ctx)
	}
	return ctx
}
