package client

import (
	"math/bits"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/onion"
)

// condition is the answer to "is this path working?".
type condition uint8

// A wait for the exit passes through these in order, and any answer leads back to working.
const (
	// working owes no answer, or has not owed one for longer than answers have lately taken.
	working condition = iota
	// late has waited longer than that. A stream's legs are pinged, to find out who is silent.
	late
	// doubted has waited so long that the same exit is tried through the user's other entry.
	doubted
	// deserted has waited longer than the exit has lately taken, and two witnesses say that it is gone, or all its middles do.
	deserted
	// lapsed has waited for the whole lease, so the exit has forgotten the circuit.
	lapsed
)

// step is something that a monitor asks its circuit to do.
type step uint8

const (
	rest step = iota
	lookAround
	askMiddles
	tryOtherEntry
	seekOtherExit
	end
)

const (
	// A path is late after leastLate and doubted after leastDoubt, or later if its answers are slow.
	leastLate, leastDoubt = 400 * time.Millisecond, 1200 * time.Millisecond
	// Tests of the other entry are this far apart at most, and each gap is testBackoff times the last.
	longestTestGap, testBackoff = time.Minute, 3
	// A slow answer raises the next limits for this long, and counts as slowestAnswer at most.
	slowMemory, slowestAnswer = 30 * time.Second, 10 * time.Second
	// Once one middle has accused the exit, the others have this long to show that they live.
	leastHearing = time.Second
	// An untimed path is expected to answer in this time.
	untimedRoundTrip = 500 * time.Millisecond
)

// monitor is the state machine that judges one path. It is pure, and its zero value is working.
// Nothing that it asks for harms the circuit, short of the lease, so it need never tell slow from dead.
type monitor struct {
	condition condition
	waiting   bool
	since     clock.Time    // when the wait began
	expected  time.Duration // for this wait
	testAt    clock.Time    // when the other entry is next tried
	// desertAt is when the middles' word counts. It has come through the entry, so a slow entry does not put that off.
	desertAt  clock.Time
	witnesses uint8      // a bit for each slot whose middle has said in this wait that the exit is gone
	severed   uint8      // the same, with the standbys
	accusedAt clock.Time // when the first of those spoke through the present entry
	routedAt  clock.Time // when one of those was last to be replaced
	stranded  bool       // the entry cannot reach a middle, and the term will not replace it
	asked     bool       // the other middles
	moved     bool       // to another entry, in this wait
	excused   bool       // for its entry's silence, in this wait
	transfer  bool       // the wait is a transfer's, or a node on the path sheds
	proof     proof      // which the circuit makes
	// cutOff is set by the circuit while its entry is silent. The user's own network may be why, so no test is made.
	cutOff bool
	// unanimous is set by the circuit while its testimony is so, and another circuit could take its place.
	unanimous bool
	// punctual is set by the circuit to the longest that this wait may take with nothing amiss.
	punctual time.Duration
	// The circuit sets these to when new data last came from the exit, and when the exit last said that it had heard the client.
	fedAt, reachedAt clock.Time

	slow slowness // of the exit's answers
}

// wait notes that the exit owes an answer, on a path with a round trip that is zero if untimed, and whose entry was lately silent for a time.
// A transfer yields to all chat, a test included, so it is doubted only after the slowest answer.
func (m *monitor) wait(now clock.Time, roundTrip, silence time.Duration, transfer bool) {
	if m.waiting {
		return
	}
	if roundTrip == 0 {
		roundTrip = untimedRoundTrip
	}
	usual := min(max(roundTrip, m.slow.recent(now)), slowestAnswer)
	m.waiting, m.since, m.expected = true, now, min(max(usual, 3*silence), slowestAnswer)
	m.transfer = transfer
	m.testAt, m.desertAt = now+m.patience(), now+lateAfter(usual)
}

// patience is how long the path may take before another entry is tried.
func (m *monitor) patience() time.Duration {
	if m.transfer {
		return m.doubtAfter() + slowestAnswer
	}
	return m.doubtAfter()
}

// answered ends the wait.
func (m *monitor) answered(now clock.Time) {
	if m.waiting {
		m.slow.note(now, now-m.since)
	}
	*m = monitor{slow: m.slow, cutOff: m.cutOff}
}

// heldUp notes that the entry has answered after a silence. An answer from the exit has such a
// queue to pass several times, so the path is given longer, though never more than for the slowest answer.
func (m *monitor) heldUp(now clock.Time, silence time.Duration) {
	if !m.waiting {
		return
	}
	m.expected = min(max(m.expected, 3*silence), slowestAnswer)
	m.testAt = max(m.testAt, m.since+m.doubtAfter())
	if !m.excused { // only once, since an entry can feign silence
		m.excused, m.testAt = true, max(m.testAt, now+m.expected)
	}
}

// move gives the legs at another entry time to answer.
func (m *monitor) move(now clock.Time) {
	m.moved, m.testAt, m.accusedAt = m.waiting, max(m.testAt, now+m.doubtAfter()), 0
}

// testify takes the sealed word of one of the middles first drawn that the exit is gone.
func (m *monitor) testify(now clock.Time, slot int) {
	if m.waiting {
		if m.witnesses == 0 { // the fault is likely not the entry's
			m.testAt = max(m.testAt, now+m.doubtAfter())
		}
		m.witnesses |= 1 << slot
	}
}

// next returns the next step that has come due, or rest. quorum is how many witnesses are enough.
func (m *monitor) next(now clock.Time, quorum int) step {
	switch {
	case !m.waiting || m.condition == lapsed:
		return rest
	case m.condition != deserted && m.accused(quorum) && now >= m.desertAt:
		m.condition = deserted
		m.testAt = max(m.testAt, now+testBackoff*m.doubtAfter())
		return seekOtherExit
	case m.witnesses|m.severed != 0 && !m.asked && !m.accused(quorum):
		m.asked = true
		return askMiddles
	case now < m.lateAt():
		return rest
	case now >= m.lapsesAt():
		m.condition = lapsed
		return end
	case m.condition == working:
		m.condition = late
		return lookAround
	case now >= m.testAt && !m.cutOff:
		m.condition = max(m.condition, doubted)
		m.testAt = now + min((testBackoff-1)*(now-m.since), longestTestGap)
		return tryOtherEntry
	}
	return rest
}

// due returns when next will have a step without further news.
func (m *monitor) due(quorum int) clock.Time {
	switch {
	case !m.waiting || m.condition == lapsed:
		return clock.Never
	case m.condition != deserted && m.accused(quorum): // which is no later than the path is late
		return m.desertAt
	case m.condition == working:
		return m.lateAt()
	case m.cutOff:
		return m.lapsesAt()
	}
	return min(m.testAt, m.lapsesAt())
}

// lapsesAt counts from the exit's last new data too. An exit that sends it has not forgotten the circuit, but one that hears nothing will.
func (m *monitor) lapsesAt() clock.Time {
	return min(max(m.since, m.fedAt)+onion.Lease, max(m.since, m.reachedAt)+onion.Hold)
}

// hearingEnds returns when the middles that have brought nothing since one accused the exit count as out of reach.
func (m *monitor) hearingEnds() clock.Time {
	if m.accusedAt == 0 {
		return clock.Never
	}
	return m.accusedAt + m.patience() - m.doubtAfter() + max(leastHearing, 2*m.expected)
}

func (m *monitor) witnessed(quorum int) bool { return bits.OnesCount8(m.witnesses) >= quorum }

func (m *monitor) accused(quorum int) bool { return m.unanimous || m.witnessed(quorum) }

func (m *monitor) lateAt() clock.Time {
	return m.since + max(lateAfter(m.expected), min(m.punctual, leastDoubt))
}

func lateAfter(expected time.Duration) time.Duration { return max(leastLate, expected*5/4) }

func (m *monitor) doubtAfter() time.Duration { return max(leastDoubt, 3*m.expected) }

// slowness is about the longest of some recent waits.
type slowness struct {
	wait  time.Duration
	until clock.Time
}

func (s *slowness) note(now clock.Time, wait time.Duration) {
	s.wait, s.until = min(max(wait, s.recent(now)/2), slowestAnswer), now+slowMemory
}

func (s *slowness) recent(now clock.Time) time.Duration {
	if now >= s.until {
		return 0
	}
	return s.wait
}
