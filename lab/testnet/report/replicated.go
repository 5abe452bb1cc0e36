package report

import (
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/traffic/messages"
)

// These are of the replicated inbox's users whose own client, entry and exit had no fault.
const (
	peersReceipts Class = "peers' receipts"
	peersIdle     Class = "peers' idle" // replies that were held back, in the phase in which they were due
)

// Replicated is the replicated inbox's part of a Phase.
type Replicated struct {
	// These count what was due in the phase, and was answered at any time.
	SmallPerSecond float64 `json:"small_per_second"`
	BulkMbit       float64 `json:"attachments_mbit"`
	// These leave out users whose own client, entry or exit had a fault.
	Receipts    figures.Waits `json:"receipts"`
	IdleReplies figures.Waits `json:"idle_replies"`
}

func (f folder) addReplicated(s messages.Stream, m messages.Message, fate *messages.Fate) {
	phase := f.Phases.of(f.plan.PhaseAt(m.At))
	switch {
	case fate.WaitedUntil(m) == 0:
	case m.Small:
		phase.PeersSmall++
	default:
		phase.PeersBulk += float64(m.Payload)
	}
	add := func(class Class, due time.Duration, cameAt int64) {
		if !f.troubles.Touch(due, s.Client, int(fate.Entry), int(fate.Exit)) {
			f.Phases.of(f.plan.PhaseAt(due)).Waits.of(class).AddWait(coarse(f.waitBetween(due, cameAt)))
		}
	}
	if m.Small {
		add(peersReceipts, m.At, fate.SavedAt)
	}
	if m.ReplyAfter > 0 {
		add(peersIdle, m.At+m.ReplyAfter, fate.RepliedAt)
	}
}

func (t *phaseTraffic) replicated(length time.Duration) Replicated {
	return Replicated{figures.Ratio(t.PeersSmall, length.Seconds()), figures.Mbit(t.PeersBulk, length), t.Waits[peersReceipts].Waits(), t.Waits[peersIdle].Waits()}
}
