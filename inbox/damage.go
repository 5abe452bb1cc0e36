package inbox

import (
	"errors"
	"slices"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// isLastingDamage reports whether another try at a read would fail too. A damaged replica gives way to a sound one.
func (in *Inbox) isLastingDamage(err error) bool {
	return in.replicas == nil && errors.Is(err, kv.ErrDamaged)
}

// beforeDamage cuts replies short if the first large one is damaged. Its frame could not be finished, which would
// break every connection of its stream. That takes a second reading, so it begins only once damage has been met.
func (s *session) beforeDamage(replies []store.Reply) []store.Reply {
	if s.bodiless || !s.in.metDamage.Load() {
		return replies
	}
	first := slices.IndexFunc(replies, func(r store.Reply) bool { return r.InPieces && !r.File })
	for index := int64(0); first >= 0 && index < message.Chunks(replies[first].Size); index++ {
		if err := s.withPiece(s.ctx, replies[first].Position, index, func([]byte) {}); s.in.isLastingDamage(err) {
			s.in.warned[message.ErrDamaged].Do(func() {
				s.in.logger.Error("a damaged reply holds up the later ones to its stream; `lanternpost inbox backup` names it")
			})
			return replies[:first]
		}
	}
	return replies
}
