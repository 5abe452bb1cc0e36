package conversation

import (
	"cmp"
	"errors"

	"lanternpost/internal/message"
)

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
		case errors.Is(err, message.ErrForked): // another text has the place, so this one was never saved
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

func (c *Conversation) textsSaved(row []Attempt) {
	for _, a := range row {
		if p := a.record(c).part(a.textName); p != nil {
			p.Doubted = false
		}
		c.placeTaken(a.head.ID, a.From.Saved)
	}
}

// placeInRow ends before a text that cannot directly follow the one before it.
func (c *Conversation) placeInRow(sends []*Sending) []Attempt {
	row := []Attempt{sends[0].place(c, c.State.Saved)}
	for _, s := range sends[1:] {
		last := row[len(row)-1]
		end := c.State.Secret.NameOf(last.Key, last.Text).Chain(c.State.Secret).Next(last.From.Saved, last.Text)
		if !last.Again { // that one is not saved, so neither is this one in a place that it had behind it
			s.record(c).drop(s.textName)
		}
		if earlier := s.record(c).part(s.textName); earlier != nil && !earlier.follows(end) || earlier == nil && end.Number < c.State.Saved.Number {
			break
		}
		row = append(row, s.place(c, end))
	}
	return row
}

// place records the text after a message, unless an earlier run has recorded it in a place that is not lost.
func (s *Sending) place(c *Conversation, after message.Position) Attempt {
	own := s.record(c)
	earlier := own.part(s.textName)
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
	return attempt
}
