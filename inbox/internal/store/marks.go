package store

import "lanternpost/internal/message"

// streamMarks is what a stream's record keeps of its marks.
type streamMarks struct {
	Newest message.Mark
}

func (r *streamMarks) any() bool { return r.Newest != message.Mark{} }

func (r *streamMarks) fields(c *codec) {
	numbers(c, &r.Newest.Count)
	c.array(r.Newest.Random[:])
}

func (s *stream) newestMark() message.Mark { return s.Marks.Newest }

// mark gives a stream a new mark, for a change that its source will rely on.
func (t *txn) mark(s *stream) { s.Marks.Newest = s.Marks.Newest.Next() }

// knows reports whether a stream has all of some marks.
func (t *txn) knows(s *stream, marks message.MarkSet) bool {
	return marks.Without(message.SetOf(s.newestMark())) == ""
}

// forgetMarks removes all of a stream's marks.
func (t *txn) forgetMarks(s *stream) { s.Marks = streamMarks{} }
