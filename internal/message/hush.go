package message

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
)

const (
	// pongPatience is the least that a process has to answer a ping, before its stream tries another.
	pongPatience = silence.ProcessDoubt - silence.ProcessLate
	// PingDue is a wait for an answer after which a source has sent that ping, and still awaits the pong.
	PingDue = promptAnswer + pongPatience/4
)

// hush is the part of a monitor that tells a silent process of the inbox from a slow one. A late answer earns one
// ping. If that too gets no word, the stream sidesteps: it races another process, and blames no relay, so that
// its path stays the same. journal/silent-machines.md has the reasons.
type hush struct {
	silence.Wait               // since its last new bytes, in the connection's age
	began        clock.Time    // the whole wait for this answer
	lastWait     time.Duration // for the last
	spent        time.Duration // the least for which this wait has been bringing bytes
	received     int64         // when it last looked
	taken        int64         // when it asked
	leaving      bool          // the race is its sidestep
	leftAt       int64         // what had been received by then
}

// follow is told whether the inbox owed an answer, whether it does now, and whether it has given one.
func (h *hush) follow(s sight, owed, owes, answered bool) {
	ended := owed && (answered || !owes)
	if ended {
		h.lastWait = s.age - h.began
	}
	if ended || !owed {
		h.began, h.State = s.age, silence.Working
	} else if s.received == h.received {
		return
	}
	if h.heard(s); !owes {
		h.rest()
	}
}

// heard begins the silence anew. Once the process has been asked, any word settles that it is only slow, unless a frame is left unfinished.
func (h *hush) heard(s sight) {
	state := h.State
	h.spent, h.received = max(h.Since-h.began, 0), s.received
	h.Wait = silence.Process.Begin(s.age, h.lastWait)
	if h.State = state; state >= silence.Late && (!s.welcomed || !s.midFrame) {
		h.rest()
	}
}

// rest takes no step until there are new bytes.
func (h *hush) rest() { h.LateAt, h.TryAt = clock.Never, clock.Never }

// listenAt returns the time of the hush's next step, or zero.
func (m *monitor) listenAt() time.Time {
	if due := m.hush.Due(silence.NoEvidence); due != clock.Never {
		return m.opened.Add(due)
	}
	return time.Time{}
}

// listen takes that step.
func (m *monitor) listen(s sight) verdict {
	switch h := &m.hush; {
	case !s.maySidestep || m.challenger || m.racing || s.crowded:
		h.rest()
	case s.received != h.received:
		h.heard(s)
	case h.Next(s.age, silence.NoEvidence) == silence.Ask:
		h.PutOff(s.age + pongPatience) // the timer may have been late
		if h.taken = s.taken; s.welcomed && !m.pinged && !s.midText() {
			m.pingDue = true
			return sendPing
		}
	case s.large() && s.taken != h.taken: // the exit is still taking it
		h.taken, h.TryAt = s.taken, s.age+max(promptAnswer, h.lastWait)
	case s.problem != nil || !s.large() && s.sending && s.taken == h.taken: // the path may be the cause
		h.TryAt = s.age + pongPatience
	case m.worthAwaiting(s):
		h.TryAt = s.age + promptAnswer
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
	return s.midText() && s.age-m.hush.Since < min(m.hush.spent, longest) && s.now.Sub(m.since)+promptAnswer < m.patience(s)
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
