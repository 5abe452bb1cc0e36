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
	movedAt  time.Time     // when it last saw new bytes
	spent    time.Duration // the least for which this wait has been bringing them
	received int64         // when it last looked
	taken    int64         // when it asked
	leaving  bool          // the race is its sidestep
	leftAt   int64         // what had been received by then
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

// heard begins the silence anew. Once the process has been asked, any word settles that it is only slow, unless a frame is left unfinished.
func (h *hush) heard(s sight) {
	h.spent, h.movedAt = max(h.movedAt.Sub(h.began), 0), s.now
	switch h.received = s.received; {
	case !h.asked:
		h.at = s.now.Add(promptAnswer)
	case s.welcomed && s.midFrame:
		h.at = s.now.Add(promptAnswer + max(pongPatience, h.lastWait))
	default:
		h.at = time.Time{}
	}
}

// listen takes the hush's next step.
func (m *monitor) listen(s sight) verdict {
	h := &m.hush
	switch h.at = (time.Time{}); {
	case !s.maySidestep || m.challenger || m.racing || s.crowded:
	case s.received != h.received:
		h.heard(s)
	case !h.asked:
		if h.asked, h.taken, h.at = true, s.taken, s.now.Add(max(pongPatience, h.lastWait)); s.welcomed && !m.pinged && !s.midText() {
			m.pingDue = true
			return sendPing
		}
	case s.large() && s.taken != h.taken: // the exit is still taking it
		h.taken, h.at = s.taken, s.now.Add(max(promptAnswer, h.lastWait))
	case s.problem != nil || !s.large() && s.sending && s.taken == h.taken: // the path may be the cause
		h.at = s.now.Add(pongPatience)
	case m.worthAwaiting(s):
		h.at = s.now.Add(promptAnswer)
	default:
		return m.sidestep(s)
	}
	return 0
}

func (m *monitor) sidestep(s sight) verdict {
	m.hush.leaving, m.hush.leftAt = true, s.received
	return m.trouble(s) | m.race() | countSidestep
}

// midText reports whether a reply is under way that another connection would have to start again. No ping is sent
// then: the inbox may have written all of it and closed, and would answer with a reset that destroys the rest.
func (s sight) midText() bool { return s.welcomed && s.midFrame && !s.fetching }

// worthAwaiting reports whether a text reply has been silent for less time than it would take to come this far again.
// The wait ends before the circuit would be blamed, so that a silent process still costs no new path.
func (m *monitor) worthAwaiting(s sight) bool {
	const longest = shortPatience - promptAnswer - pongPatience // it may have seen the last byte that much too late
	return s.midText() && s.now.Sub(m.hush.movedAt) < min(m.hush.spent, longest) && s.now.Sub(m.since)+promptAnswer < m.patience(s)
}

// reprieve is asked when a successor is ready. It calls a sidestep off if a download or a long reply has
// moved again, since the whole frame that would do so may be far away. A circuit that is blamed must have made up for its
// stall, at the pace that would keep it even after its term, so an exit gains nothing by sending a little during each race.
func (m *monitor) reprieve(s sight) verdict {
	due := leastProgress * max(1, s.now.Sub(m.stall.since).Seconds()/longPatience.Seconds())
	if m.blamed && s.problem == nil && s.welcomed && s.bulk() && float64(m.meter.count(s)-m.stall.count) >= due {
		m.restart(s)
		return m.endTrouble()
	}
	if m.hush.leaving && !m.blamed && s.problem == nil && s.welcomed && (s.fetching || s.midFrame) && s.received != m.hush.leftAt {
		return m.endTrouble()
	}
	return 0
}
