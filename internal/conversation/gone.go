package conversation

import (
	"fmt"
	"slices"
	"strings"

	"lanternpost/internal/message"
)

// ToSendAgain returns the Runs that are neither Queued nor Unfinished.
func (g Gone) ToSendAgain() (left []Run) {
	coming := runs(slices.Concat(g.Queued, g.Unfinished)).joined()
	for _, run := range g.Runs {
		for _, other := range coming {
			if other[1] < run[0] || run[1] < other[0] {
				continue
			} else if run[0] < other[0] {
				left = append(left, Run{run[0], other[0] - 1})
			}
			run[0] = other[1] + 1
		}
		if run[0] <= run[1] {
			left = append(left, run)
		}
	}
	return left
}

func (l *Loss) ofKind(p *part) *Gone {
	if p.isText() {
		return &l.GoneMessages
	}
	return &l.GoneFiles
}

// numberOf returns the number on a part's receipt, or that of a text which has arrived without one, or zero.
func (c *Conversation) numberOf(p part) uint64 {
	if p.Number == 0 && p.isText() {
		for _, item := range itemsOf(c.State, message.ItemMessage) {
			if item.Number == p.After.Number+1 && c.digestOfPrint(item.Print) == p.Content { // another copy's text may have its place
				return item.Number
			}
		}
	}
	return p.Number
}

func (c *Conversation) digestOfPrint(p message.Print) string { return c.digest("\x12" + string(p[:])) }

// attribute adds to a loss which of it belongs to the letters that are not finished.
func (c *Conversation) attribute(loss *Loss) *Loss {
	for _, r := range c.sends {
		for _, p := range r.Parts {
			gone := loss.ofKind(&p)
			list := &gone.Unfinished
			if r.isQueued() {
				list = &gone.Queued
			}
			if number := c.numberOf(p); gone.has(number) {
				*list = runs(append(*list, Run{number, number})).joined()
			}
		}
	}
	if c.unrepeatable || c.cancels.last > 0 { // a part may have had a number that the source never saw
		loss.GoneMessages.Latest, loss.GoneFiles.Latest = false, false
	}
	return loss
}

// NameRuns returns "file 2", or "files 2, 4 to 6".
func NameRuns(thing string, all ...Run) string {
	var names []string
	for _, run := range all {
		if run[0] == run[1] {
			names = append(names, fmt.Sprint(run[0]))
		} else {
			names = append(names, fmt.Sprintf("%d to %d", run[0], run[1]))
		}
	}
	if (Gone{Runs: all}).Count() > 1 {
		thing += "s"
	}
	return thing + " " + strings.Join(names, ", ")
}

// Error adds to the stream's words what only the conversation knows.
func (l *Loss) Error() string {
	text := l.LossError.Error()
	if len(l.GoneMessages.Runs) > 1 {
		text += "; that takes " + NameRuns("message", l.GoneMessages.Runs...)
	}
	if l.GoneFiles.Count() > l.Files {
		text += "; that takes " + NameRuns("file", l.GoneFiles.Runs...)
	}
	if l.DoubtsOthers() {
		text += "; what was sent with another copy of the conversation, or had no receipt, may be gone"
	}
	return text
}

// savedLoss lets a program learn what a loss has taken that another was told of.
type savedLoss struct {
	Number   uint32    `toml:"number"`
	Messages savedGone `toml:"messages"`
	Files    savedGone `toml:"files"`
}

type savedGone struct {
	Runs   []Run  `toml:"runs,omitempty"`
	Unsure uint64 `toml:"unsure,omitzero"`
}

func (g Gone) save() savedGone { return savedGone{g.Runs, max(g.Unsure, g.Others)} }
func (g savedGone) load() Gone { return Gone{Runs: g.Runs, Unsure: g.Unsure} }

// GoneSince returns the Runs and the Unsure of what is lost since the conversation had passed that many losses. It knows only the latest.
func (c *Conversation) GoneSince(losses uint32) (messages, files Gone, known bool) {
	latest := c.latestLoss
	if latest == nil || latest.Number != losses+1 || latest.Number != c.State.Losses {
		return messages, files, false
	}
	return latest.Messages.load(), latest.Files.load(), true
}
