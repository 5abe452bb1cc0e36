package survey

import "lanternpost/internal/base/keys"

// Chat goes on during a drill, so a relay is credited with what it says that it sent.
const (
	// The credit is at most chatMargin times the usual share of a relay's size. Chat beyond
	// that and floodShare is held back for the drill.
	chatMargin, floodShare, heldPart = 1.5, 0.1, 0.8
	// A cheat can drop its chat for a drill and keep the credit. But holding everyone's
	// chat to much less than this would set the network's 99th percentile of waits.
	mostChat = 0.75
)

// chatLimit is the share of a relay's size beyond which its chat is a flood.
func (s *Survey) chatLimit() float64 {
	if !s.chatKnown {
		return 1 // until it is known what is usual
	}
	return chatMargin*s.usualChat + floodShare
}

// noteChat takes a drill's usual share of chat. One near the limit shows only that most relays were held back.
func (s *Survey) noteChat(usual float64) {
	s.chatKnown = usual < heldPart*s.chatLimit()
	s.usualChat = min(usual, mostChat)
}

// ChatKbit is Call.ChatKbit for the authority's own probe of a relay.
func (s *Survey) ChatKbit(id keys.ID) uint32 {
	r := s.subjects[id]
	if r == nil {
		return 0
	}
	return uint32(s.chatLimit() * max(r.asked, s.published(r)))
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
