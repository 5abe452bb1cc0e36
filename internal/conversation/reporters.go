package conversation

import (
	"slices"

	"lanternpost/internal/seal"
)

const maxFormerReporters = 2 * seal.MaxReporters

// TakeReporters replaces the reporters of a sealed conversation.
func (c *Conversation) TakeReporters(cards seal.Cards) {
	former := slices.DeleteFunc(slices.Concat(c.formerReporters, c.Reporters), func(card seal.Card) bool { return slices.Contains(cards, card) })
	c.Reporters, c.formerReporters = cards, former[max(0, len(former)-maxFormerReporters):]
}
