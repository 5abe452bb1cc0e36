package inbox

import (
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/message"
)

// lineWatch is how often a machine looks whether its line is slow. It then sends up to drainBatch sources away.
const lineWatch = 200 * time.Millisecond

// watchOwnLine sends the sources that wait for the store to other machines, while this one's line to its peers is slow.
// Their pings would still be answered, so they would stay for all of their patience.
func (in *Inbox) watchOwnLine() {
	for pause.For(in.ctx, lineWatch) {
		if in.replicas.Delayed() {
			in.sendWaitingAway()
		}
	}
}

func (in *Inbox) sendWaitingAway() {
	if in.peers.count() > 1 {
		moved := 0
		in.eachSession(func(s *session) bool {
			if s.saving && !s.ended {
				s.refuse(message.Refusal{Code: message.ErrMoved}, in.peers.spares())
				moved++
			}
			return moved < drainBatch
		})
	}
}
