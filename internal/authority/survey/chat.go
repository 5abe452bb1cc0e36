package survey

import "lanternpost/internal/base/keys"

// Chat goes on during a drill, so a relay is credited with what it says that it sent. Nobody witnesses
// that, and a cheat can send none. So the credit is bounded, and more chat than it covers must wait.
const (
	// The credit is at most chatMargin times the usual share of a relay's size. Chat beyond
	// that and floodShare is held back for the drill.
	chatMargin, floodShare = 1.5, 0.1
	// Neither passes mostChat, so a cheat gains at most 1/(1-mostChat).
	mostChat = 1.0 / 6
	// A usual share over this part of mostChat shows that most relays' chat had to wait.
	heldPart = 0.8
)

// chatCredit is the most of a relay's size that it need not prove.
func (s *Survey) chatCredit() float64 { return min(chatMargin*s.usualChat, mostChat) }

// chatLimit is the share of its size that a relay holds its chat to in a drill.
func (s *Survey) chatLimit() float64 {
	if !s.chatKnown {
		return mostChat
	}
	return min(s.chatCredit()+floodShare, mostChat)
}

// noteChat takes a drill's usual share of chat.
func (s *Survey) noteChat(usual float64) {
	s.usualChat = min(usual, mostChat)
	s.chatKnown = usual < heldPart*mostChat
}

// drillsPerInterval is one where drills delay most relays' chat.
func (s *Survey) drillsPerInterval() int {
	if s.usualChat >= heldPart*mostChat {
		return 1
	}
	return s.config.PerInterval()
}

// ChatKbit is Call.ChatKbit for the authority's own probe of a relay. A probe
// only sets a ceiling, so it holds no chat back unless that is known to be a flood.
func (s *Survey) ChatKbit(id keys.ID) uint32 {
	r := s.subjects[id]
	if r == nil {
		return 0
	}
	share := 1.0
	if s.chatKnown {
		share = chatMargin*s.usualChat + floodShare
	}
	return uint32(share * max(r.asked, s.published(r)))
}

// usualChat returns the share of its size that chat took at a typical relay. Cheats gain
// by raising it, so it is a low quantile, and by long-term size.
func (d *Drill) usualChat(counts []Count) float64 {
	var shares samples
	for i, count := range counts {
		if count.ReceivedKbit != nil && d.sizes[i] > 0 {
			shares = append(shares, sample{float64(count.ChatKbit) / d.sizes[i], d.relays[i].longTerm})
		}
	}
	_, usual := shares.sorted().lowest(1.0 / 3)
	return usual
}
