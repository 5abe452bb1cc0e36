package conversation

import (
	"cmp"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

const (
	// earlierPlace names the parts that hold a queued text's places behind cancelled letters. A copy that is still on its way may yet fill one.
	earlierPlace = "earlier place"
	// maxEarlierPlaces keeps the file small enough to read.
	maxEarlierPlaces = 3
)

// ErrPastTheEnd is how a text is not delivered if the inbox lacks the message that it was to follow.
var ErrPastTheEnd = errors.New("the text's place is past the end of the stream")

// Attempt is how to send a text once.
type Attempt struct {
	*Sending
	From  message.State // which is just before the text's place
	Key   string        // is empty if an earlier version began the text, which then goes with its Salt
	Salt  message.Salt
	Again bool // an earlier run may have sent it
	// Guessed is set if version 1 left only the place, which it moved on with any text that it sent later.
	Guessed bool
}

// Number returns the message's, if the attempt saves it.
func (a Attempt) Number() uint64 { return a.From.Saved.Number + 1 }

// end returns the position of a text that goes under a key.
func (a Attempt) end() message.Position {
	return a.From.Secret.NameOf(a.Key, a.Text).Chain(a.From.Secret).Next(a.From.Saved, a.Text)
}

// SendTexts gives the texts of some sends their places in the stream, on disk, and has deliver send them in a row and store the state
// that it reaches. It returns the attempts of the first few, which are saved. An error is that of the first. Commands must take turns at this.
func (f *File) SendTexts(sends []*Sending, deliver func([]Attempt) (saved int, _ error)) ([]Attempt, error) {
	first := sends[0]
	drop := func(c *Conversation) {
		if p := first.record(c).part(first.textName); p != nil && p.Doubted {
			c.passOver()
		}
		first.record(c).drop(first.textName)
	}
	for {
		var row []Attempt
		if err := f.Update(func(c *Conversation) { row = c.placeInRow(sends) }); err != nil {
			return nil, err
		}
		saved, err := deliver(row)
		switch {
		case saved > 0:
			return row[:saved], f.Update(func(c *Conversation) { c.textsSaved(row[:saved]) })
		case row[0].Again && errors.Is(err, message.ErrForgotten):
			return nil, errors.Join(message.ErrForgotten, f.Update(drop))
		case errors.Is(err, ErrPastTheEnd) && first.head.isQueued():
			if err := f.Update(func(c *Conversation) { c.setPlacesAside(row[0].From.Saved.Number) }); err != nil {
				return nil, err
			}
		case errors.Is(err, message.ErrForked), errors.Is(err, ErrPastTheEnd): // it cannot have that place, so it was never saved
			if err := f.Update(func(c *Conversation) { drop(c); c.passOver() }); err != nil {
				return nil, err
			}
		case !row[0].Again && errors.Is(err, message.ErrRefused):
			return nil, errors.Join(err, f.Update(drop))
		default:
			return nil, err
		}
	}
}

// setPlacesAside lets the queued texts that follow that message, or a later one, take new places.
func (c *Conversation) setPlacesAside(from uint64) {
	for i := range c.sends {
		r := &c.sends[i]
		at := slices.IndexFunc(r.Parts, func(p part) bool { return p.isText() && p.Name != earlierPlace && p.After.Number >= from })
		if r.isQueued() && at >= 0 {
			r.Parts[at].Name = earlierPlace
		}
	}
}

// mayFollow reports whether the text has room for one more place that may have to be set aside. One at the stream's very end never has to.
func (r *record) mayFollow() bool {
	earlier := 0
	for _, p := range r.Parts {
		if p.Name == earlierPlace {
			earlier++
		}
	}
	return earlier < maxEarlierPlaces
}

// placeOf returns the text's part, or nil if it needs a new place. It first goes back to each earlier one that the inbox has filled.
func (s *Sending) placeOf(c *Conversation) *part {
	own := s.record(c)
	filled := slices.IndexFunc(own.Parts, func(p part) bool { return p.Name == earlierPlace && !p.Lost && p.After.Number < c.State.Saved.Number })
	if filled >= 0 && own.part(s.textName) == nil {
		own.Parts[filled].Name = s.textName
	}
	return own.part(s.textName)
}

func (c *Conversation) textsSaved(row []Attempt) {
	for _, a := range row {
		if p := a.record(c).part(a.textName); p != nil {
			p.Doubted, p.Number = false, a.Number()
		}
		c.placeTaken(a.head.ID, a.From.Saved)
	}
}

// placeInRow ends before a text that cannot directly follow the one before it.
func (c *Conversation) placeInRow(sends []*Sending) []Attempt {
	row := []Attempt{sends[0].place(c, c.State.Saved)}
	for _, s := range sends[1:] {
		last := row[len(row)-1]
		end := last.end()
		if !last.Again { // that one is not saved, so neither is this one in a place that it had behind it
			s.record(c).drop(s.textName)
		}
		if earlier := s.placeOf(c); earlier != nil && !earlier.follows(end) || earlier == nil && (end.Number < c.State.Saved.Number || !s.record(c).mayFollow()) {
			break
		}
		row = append(row, s.place(c, end))
	}
	return row
}

// place records the text after a message, unless an earlier run has recorded it in a place that is not lost.
func (s *Sending) place(c *Conversation, after message.Position) Attempt {
	own := s.record(c)
	earlier := s.placeOf(c)
	attempt := Attempt{Sending: s, From: c.State, Again: earlier != nil && !earlier.Lost}
	if !attempt.Again {
		if earlier != nil && earlier.Doubted {
			c.passOver()
		}
		own.set(part{Name: s.textName, After: after, Keyed: true})
	}
	text := own.part(s.textName)
	if text.Keyed { // the record's ID is random, and lasts from run to run
		attempt.Key = cmp.Or(s.key, own.ID)
	}
	attempt.From.Saved, attempt.Salt, attempt.Guessed = text.After, text.Salt, text.Inherited
	text.Content = c.digestOfPrint(message.MessageItem(attempt.end()).Print)
	return attempt
}
