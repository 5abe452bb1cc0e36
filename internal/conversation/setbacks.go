package conversation

import (
	"fmt"
	"slices"
	"time"

	"lanternpost/internal/message"
)

// setbacks is what a conversation has heard of the times that its inbox went back.
type setbacks struct {
	Heard int64 `toml:"heard,omitzero"` // the At of the latest
	// Told has those of which its user was last told.
	Told []message.Setback `toml:"told,omitempty"`
}

func (s setbacks) save() *setbacks {
	if s.Heard == 0 {
		return nil
	}
	return &s
}

// Unheard returns those of an inbox's that are news.
func (c *Conversation) Unheard(all []message.Setback) []message.Setback {
	return slices.DeleteFunc(slices.Clone(all), func(s message.Setback) bool { return s.At <= c.setbacks.Heard })
}

// NoteSetbacks follows their telling, or else the finding that they concern no other copy, or that a loss has told of them.
func (c *Conversation) NoteSetbacks(all []message.Setback, told bool) {
	if news := c.Unheard(all); len(news) > 0 {
		if c.setbacks = (setbacks{Heard: news[len(news)-1].At}); told {
			c.setbacks.Told = news
		}
	}
}

// SetbacksToldSince returns those of which the user was last told, unless an earlier state of the conversation had heard of them.
func (c *Conversation) SetbacksToldSince(earlier *Conversation) []message.Setback {
	return earlier.Unheard(c.setbacks.Told)
}

// DescribeSetbacks returns sentences for the user, or "" if there are none.
func DescribeSetbacks(all []message.Setback, codename bool) string {
	if len(all) == 0 {
		return ""
	}
	date := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format("2006-01-02 15:04 UTC") }
	words := ""
	for _, s := range all {
		to := "an older copy of unknown date"
		if s.To != 0 {
			to = "a copy from about " + date(s.To)
		}
		words += fmt.Sprintf("On %s the inbox went back to %s. ", date(s.At), to)
	}
	if codename {
		return words + "What you sent in between, in another visit, may be gone although it was called saved."
	}
	return words + "What another copy of this conversation sent in between may be gone, and only that copy can check."
}

// Stranger is message.ErrStranger, with the setbacks that may have taken the conversation.
type Stranger struct{ Setbacks []message.Setback }

func (Stranger) Error() string { return message.ErrStranger.Error() }
func (Stranger) Unwrap() error { return message.ErrStranger }
