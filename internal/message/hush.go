package message

import "time"

const (
	// pongPatience is the least that a process has to answer a ping, before its stream tries another.
	pongPatience = 2 * time.Second
	// PingDue is a wait for an answer after which a source has sent that ping, and still awaits the pong.
	PingDue = promptAnswer + pongPatience/4
)

// hush is the part of a monitor that tells a silent process of the inbox from a slow one. A late answer earns one
// ping. If that too gets no word, the stream sidesteps: it races another process, and blames no relay, so that
// its path stays the same. journal/silent-machines.md has the reasons.
type hush struct {
	at       time.Time // of its next step, or zero
	asked    bool      // in this wait
	began    time.Time
	lastWait time.Duration
	received int64 // when it last looked
	taken    int64 // when it asked
}

// follow is told whether the inbox owed an answer, whether it does now, and whether it has given one.
func (h *hush) follow(s sight, owed, owes, answered bool) {
	ended := owed && (answered || !owes)
	if ended {
		h.lastWait = s.now.Sub(h.began)
	}
	if ended || !owed {
		h.began, h.asked = s.now, false
	} else if s.received == h.received {
		return
	}
	if h.heard(s); !owes {
		h.at = time.Time{}
	}
}

// heard begins the silence anew. Once the process has been asked, any word settles that it is only slow.
func (h *hush) heard(s sight) {
	if h.received, h.at = s.received, s.now.Add(promptAnswer); h.asked {
		h.at = time.Time{}
	}
}

// listen takes the hush's next step.
func (m *monitor) listen(s sight) verdict {
	h := &m.hush
	switch h.at = (time.Time{}); {
	case !s.maySidestep || m.challenger || m.racing || s.crowded:
	case s.welcomed && (s.fetching || s.midFrame): // a pong would wait behind that
	case s.received != h.received:
		h.heard(s)
	case !h.asked:
		if h.asked, h.taken, h.at = true, s.taken, s.now.Add(max(pongPatience, h.lastWait)); s.welcomed && !m.pinged {
			m.pingDue = true
			return sendPing
		}
	case s.large() && s.taken != h.taken: // the exit is still taking it
		h.taken, h.at = s.taken, s.now.Add(max(promptAnswer, h.lastWait))
	case s.problem != nil || !s.large() && s.sending && s.taken == h.taken: // the path may be the cause
		h.at = s.now.Add(pongPatience)
	default:
		return m.trouble(s) | m.race() | countSidestep
	}
	return 0
}
