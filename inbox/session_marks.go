package inbox

import (
	"slices"

	"lanternpost/internal/message"
)

// sessionMarks is a connection's set of marks, and what its source has yet to hear of it. It is under the session's lock.
type sessionMarks struct {
	set        message.MarkSet // what the next transaction checks
	known      message.MarkSet // what the source has shown or been given, and has not been told is replaced
	unanswered message.MarkSet // what it has shown since the last transaction began
	greeted    bool            // a transaction has checked the hello's marks
	// untold has at most one Replacement for each mark in set, however long the source does not read.
	untold []untoldMark
	// awaited says that untold answers the source, and does not wait for a frame that depends on it.
	awaited bool
	// tally is the source's reckoning, from the tallies and receipts that it was sent.
	tally message.Tally
}

type untoldMark struct {
	message.Replacement
	tally message.Tally
}

// show adds marks that the source has named.
func (m *sessionMarks) show(marks message.MarkSet) {
	m.set, m.known, m.unanswered = m.set.With(marks), newest(m.known.With(marks)), m.unanswered.With(marks)
}

// replace follows a transaction which has found that the stream has some marks.
func (m *sessionMarks) replace(checked message.MarkSet, now message.Standing) {
	mark, unanswered := now.Mark, m.unanswered.Without(checked)
	answers := !m.greeted || unanswered != m.unanswered
	m.set, m.unanswered, m.greeted = m.set.Replace(checked, mark), unanswered, true
	if !answers && checked == message.SetOf(mark) {
		return
	}
	m.untold = slices.DeleteFunc(m.untold, func(earlier untoldMark) bool {
		covered := earlier.Newest == mark || message.SetOf(earlier.Newest).Without(checked) == ""
		if covered {
			checked = checked.With(earlier.Checked)
		}
		return covered
	})
	strange := checked.Without(m.known).With(message.SetOf(mark))
	change := message.Replacement{Newest: mark, Checked: checked.Without(strange)}
	m.untold, m.awaited = append(m.untold, untoldMark{change, now.Tally}), m.awaited || answers
}

// tell returns the frames that must precede anything else that is sent now. saved is the message whose receipt follows them, or zero.
func (m *sessionMarks) tell(saved uint64) (frames []message.Frame) {
	for _, change := range m.untold {
		if tally := m.tally.Max(change.tally); tally != m.tally.Through(saved) {
			frames, m.tally = append(frames, tally.Frame()), tally
		}
		frames = append(frames, change.Frame())
		m.known = newest(m.known.Replace(change.Checked, change.Newest))
	}
	m.untold, m.awaited, m.tally = nil, false, m.tally.Through(saved)
	return frames
}

// newest returns as much of a set as a frame can name. A source that still has another mark keeps it until its next hello.
func newest(marks message.MarkSet) message.MarkSet {
	return marks[max(0, marks.Len()-message.MaxMarks)*message.MarkSize:]
}
