package sourceside

import "time"

// pongPatience is the least that a process has to answer a ping, before its stream tries another.
const pongPatience = 2 * time.Second

// silence is the part of a monitor that tells a silent process of the inbox from a slow one. A late answer earns one
// ping. If that too gets no word, the stream sidesteps: it races another process, and blames no relay, so that
// its path stays the same. journal/silent-machines.md has the reasons.
type silence struct {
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
func (q *silence) follow(s sight, owed, owes, answered bool) {
	ended := owed && (answered || !owes)
	if ended {
		q.lastWait = s.now.Sub(q.began)
	}
	if ended || !owed {
		q.began, q.asked = s.now, false
	} else if s.received == q.received {
		return
	}
	if q.heard(s); !owes {
		q.at = time.Time{}
	}
}

// heard begins the silence anew. Once the process has been asked, any word settles that it is only slow, unless a frame is left unfinished.
func (q *silence) heard(s sight) {
	q.spent, q.movedAt = max(q.movedAt.Sub(q.began), 0), s.now
	switch q.received = s.received; {
	case !q.asked:
		q.at = s.now.Add(promptAnswer)
	case s.welcomed && s.midFrame:
		q.at = s.now.Add(promptAnswer + max(pongPatience, q.lastWait))
	default:
		q.at = time.Time{}
	}
}

// listen takes the silence's next step.
func (m *monitor) listen(s sight) verdict {
	q := &m.silence
	switch q.at = (time.Time{}); {
	case !s.maySidestep || m.challenger || m.racing || s.crowded:
	case s.received != q.received:
		q.heard(s)
	case !q.asked:
		if q.asked, q.taken, q.at = true, s.taken, s.now.Add(max(pongPatience, q.lastWait)); s.welcomed && !m.pinged && !s.midText() {
			m.pingDue = true
			return sendPing
		}
	case s.large() && s.taken != q.taken: // the exit is still taking it
		q.taken, q.at = s.taken, s.now.Add(max(promptAnswer, q.lastWait))
	case s.problem != nil || !s.large() && s.sending && s.taken == q.taken: // the path may be the cause
		q.at = s.now.Add(pongPatience)
	case m.worthAwaiting(s):
		q.at = s.now.Add(promptAnswer)
	default:
		q.leaving, q.leftAt = true, s.received
		return m.trouble(s) | m.race() | countSidestep
	}
	return 0
}

// midText reports whether a reply is under way that another connection would have to start again. No ping is sent
// then: the inbox may have written all of it and closed, and would answer with a reset that destroys the rest.
func (s sight) midText() bool { return s.welcomed && s.midFrame && !s.fetching }

// worthAwaiting reports whether a text reply has been silent for less time than it would take to come this far again.
// The wait ends before the circuit would be blamed, so that a silent process still costs no new path.
func (m *monitor) worthAwaiting(s sight) bool {
	const longest = shortPatience - promptAnswer - pongPatience // it may have seen the last byte that much too late
	return s.midText() && s.now.Sub(m.silence.movedAt) < min(m.silence.spent, longest) && s.now.Sub(m.since)+promptAnswer < m.patience(s)
}

// reprieve is asked when a successor is ready. It calls a sidestep off if a download or a long reply has
// moved again, since the whole frame that would do so may be far away.
func (m *monitor) reprieve(s sight) verdict {
	if m.silence.leaving && !m.blamed && s.problem == nil && s.welcomed && (s.fetching || s.midFrame) && s.received != m.silence.leftAt {
		return m.endTrouble()
	}
	return 0
}
