package conversation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/seal"
)

const maxFormerReporters = 2 * seal.MaxReporters

// Newsroom is what a conversation knows of the key that signs changes of its reporters. It is zero if there is none.
type Newsroom struct {
	Stamp seal.Stamp `toml:"stamp"`
	// Changed says that this masthead has other keys than the one before. Withdrawn names those whose keys it has dropped or replaced.
	Changed   bool     `toml:"changed,omitempty"`
	Withdrawn []string `toml:"withdrawn,omitempty"`
	// Overdue says that the inbox had no later masthead when one was due.
	Overdue bool `toml:"overdue,omitempty"`
}

// TakeReporters replaces the reporters of a sealed conversation, and its newsroom key.
func (c *Conversation) TakeReporters(m seal.Masthead) {
	isKept := func(card seal.Card) bool { return slices.Contains(m.Reporters, card) }
	c.Newsroom = Newsroom{Stamp: m.Stamp}
	former := slices.DeleteFunc(slices.Concat(c.formerReporters, c.Reporters), isKept)
	oldest := max(0, len(former)-maxFormerReporters)
	inNames := slices.DeleteFunc(c.lastEarlierReaders(), func(card seal.Card) bool { return !slices.Contains(former[:oldest], card) })
	c.Reporters, c.formerReporters = m.Reporters, append(inNames, former[oldest:]...)
	c.followFounders()
}

// FollowMasthead takes a checked masthead only if the conversation's newsroom key has signed it after the present one.
func (c *Conversation) FollowMasthead(m seal.Masthead) {
	if !m.Follows(c.Newsroom.Stamp) {
		return
	}
	before := c.Reporters
	c.TakeReporters(m)
	c.Newsroom.Changed = !slices.Equal(before, m.Reporters)
	c.Newsroom.Withdrawn = slices.DeleteFunc(slices.Clone(before), func(card seal.Card) bool { return slices.Contains(m.Reporters, card) }).Names()
}

// IsMastheadDue reports whether the newsroom has promised a later one by now.
func (c *Conversation) IsMastheadDue(now time.Time) bool {
	return !c.Newsroom.Stamp.IsZero() && now.After(c.Newsroom.Stamp.Due())
}

// ReporterNews returns sentences for the source, or "".
func (c *Conversation) ReporterNews() string {
	var news []string
	if c.Newsroom.Changed {
		news = append(news, fmt.Sprintf("The newsroom has changed its reporters, who are now %s.", strings.Join(c.Reporters.Names(), ", ")))
	}
	if names := c.Newsroom.Withdrawn; len(names) > 0 {
		news = append(news, fmt.Sprintf("It has revoked the earlier key of %s, for which nothing more is sealed. Whoever has such a key can open what you sent for it before, and the others cannot open what was for it alone.", strings.Join(names, ", ")))
	}
	if c.Newsroom.Overdue {
		news = append(news, fmt.Sprintf("Warning: the newsroom was to confirm its reporters by %s, and its inbox shows no confirmation. That may hide a stolen key, so look for a new invitation before you send more.", c.Newsroom.Stamp.Due().Format(time.DateOnly)))
	}
	return strings.Join(news, " ")
}
