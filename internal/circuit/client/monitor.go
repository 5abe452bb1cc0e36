package client

import (
	"math/bits"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/onion"
)

const (
	// Once one middle has accused the exit, the others have this long to show that they live.
	leastHearing = time.Second
	// An untimed path is expected to answer in this time.
	untimedRoundTrip = 500 * time.Millisecond
)

// monitor is a circuit's wait for its exit, and the evidence that has come during that. It is pure, and its zero value is working.
// Nothing that it asks for harms the circuit, short of the lease, so it need never tell slow from dead.
type monitor struct {
	silence.Wait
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
	// yielding is how much longer other traffic may go first, a test included. That holds of a transfer, and where a node sheds.
	yielding time.Duration
	proof    proof // which the circuit makes
	// cutOff is set by the circuit while its entry is silent. The user's own network may be why, so no test is made.
	cutOff bool
	// unanimous is set by the circuit while its testimony is so, and another circuit could take its place.
	unanimous bool
	// punctual is set by the circuit to the longest that this wait may take with nothing amiss.
	punctual time.Duration
	// The circuit sets these to when new data last came from the exit, and when the exit last said that it had heard the client.
	fedAt, reachedAt clock.Time

	slow   silence.Memory // of the exit's answers
	paused time.Duration  // the client's own pauses, as far as they have been allowed for
}

// wait notes that the exit owes an answer, on a path with a round trip that is zero if untimed, and whose entry was lately silent for a time.
func (m *monitor) wait(now clock.Time, roundTrip, entrySilence time.Duration, yields bool) {
	if m.Waiting() {
		return
	}
	if roundTrip == 0 {
		roundTrip = untimedRoundTrip
	}
	if yields {
		m.yielding = silence.Slowest
	}
	m.Wait = silence.Path.Begin(now, min(max(roundTrip, m.slow.Recent(now)), silence.Slowest))
	m.desertAt = m.LateAt
	m.allowFor(entrySilence)
	m.LateAt, m.TryAt = max(m.LateAt, now+min(m.punctual, silence.PathDoubt)), now+m.patience()
}

// allowFor takes a silence of the entry's. An answer from the exit has such a queue to pass several times.
func (m *monitor) allowFor(entrySilence time.Duration) {
	m.Expect(min(3*entrySilence, silence.Slowest))
}

func (m *monitor) doubtAfter() time.Duration { return silence.Path.Doubt.For(m.Expected) }

// patience is how long the path may take before another entry is tried.
func (m *monitor) patience() time.Duration { return m.doubtAfter() + m.yielding }

// answered ends the wait.
func (m *monitor) answered(now clock.Time) {
	if m.Waiting() {
		m.slow.Note(now, now-m.Since)
	}
	*m = monitor{slow: m.slow, cutOff: m.cutOff, paused: m.paused}
}

// allowForPauses takes how long the client itself has been stopped, in all. That says nothing against its entry.
func (m *monitor) allowForPauses(total time.Duration) {
	if m.Waiting() && m.TryAt != clock.Never {
		m.PutOff(m.TryAt + total - m.paused)
	}
	m.paused = total
}

// heldUp notes that the entry has answered after a silence.
func (m *monitor) heldUp(now clock.Time, entrySilence time.Duration) {
	if !m.Waiting() {
		return
	}
	if m.allowFor(entrySilence); !m.excused { // only once, since an entry can feign silence
		m.excused = true
		m.PutOff(now + m.Expected)
	}
}

// move gives the legs at another entry time to answer.
func (m *monitor) move(now clock.Time) {
	m.moved, m.accusedAt = m.Waiting(), 0
	m.PutOff(now + m.doubtAfter())
}

// testify takes the sealed word of one of the middles first drawn that the exit is gone.
func (m *monitor) testify(now clock.Time, slot int) {
	if m.Waiting() {
		if m.witnesses == 0 { // the fault is likely not the entry's
			m.PutOff(now + m.doubtAfter())
		}
		m.witnesses |= 1 << slot
	}
}

// evidence counts the lease from the exit's last new data too. An exit that sends it has not forgotten the circuit, but one that hears nothing will.
func (m *monitor) evidence(quorum int) silence.Evidence {
	e := silence.Evidence{GoneAt: clock.Never, Excused: m.cutOff}
	e.LapsesAt = min(max(m.Since, m.fedAt)+onion.Lease, max(m.Since, m.reachedAt)+onion.Hold)
	if m.accused(quorum) {
		e.GoneAt = m.desertAt
	}
	return e
}

// next returns the next step that has come due. quorum is how many witnesses are enough.
func (m *monitor) next(now clock.Time, quorum int) silence.Step {
	step := m.Next(now, m.evidence(quorum))
	if step == silence.Leave {
		m.PutOff(now + 3*m.doubtAfter())
	}
	return step
}

func (m *monitor) due(quorum int) clock.Time { return m.Due(m.evidence(quorum)) }

// asksMiddles reports, once in a wait, that one middle's word is to be put to the others.
func (m *monitor) asksMiddles(quorum int) bool {
	asks := m.witnesses|m.severed != 0 && !m.asked && !m.accused(quorum)
	m.asked = m.asked || asks
	return asks
}

// hearingEnds returns when the middles that have brought nothing since one accused the exit count as out of reach.
func (m *monitor) hearingEnds() clock.Time {
	return m.accusedAt + m.yielding + max(leastHearing, 2*m.Expected)
}

func (m *monitor) witnessed(quorum int) bool { return bits.OnesCount8(m.witnesses) >= quorum }

func (m *monitor) accused(quorum int) bool { return m.unanimous || m.witnessed(quorum) }
