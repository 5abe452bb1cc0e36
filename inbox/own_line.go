package inbox

import (
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/message"
)

const (
	// lineWatch is how often a machine looks whether its line is slow. It then sends up to drainBatch sources away.
	lineWatch = 200 * time.Millisecond
	// A slow spell is over once the line has been quick for spellGap.
	spellGap = time.Minute
)

// leaver is a stream's connection for messages, or one for its transfers.
type leaver struct {
	stream StreamID
	side   bool
}

// watchOwnLine sends the sources that wait for the store to other machines, while this one's line to its peers is slow.
// Their pings would still be answered, so they would stay for all of their patience.
func (in *Inbox) watchOwnLine() {
	for sent, slowAt := map[leaver]bool{}, time.Now(); pause.For(in.ctx, lineWatch); {
		if in.replicas.Delayed() {
			slowAt = time.Now()
			in.sendWaitingAway(sent)
		} else if len(sent) > 0 && time.Since(slowAt) > spellGap {
			sent = map[leaver]bool{}
		}
	}
}

// sendWaitingAway sends none twice, since one that comes back may be able to reach no other machine.
func (in *Inbox) sendWaitingAway(sent map[leaver]bool) {
	if most := min(len(sent)+drainBatch, 2*in.seats.max); len(sent) < most && in.peers.count() > 1 {
		in.eachSession(func(s *session) bool {
			if who := (leaver{s.stream, s.side}); s.saving && !s.ended && !sent[who] {
				s.refuse(message.Refusal{Code: message.ErrMoved}, in.peers.spares())
				sent[who] = true
			}
			return len(sent) < most
		})
	}
}
