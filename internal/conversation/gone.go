package conversation

import (
	"fmt"
	"slices"
	"strings"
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

// attribute adds to a loss which of it belongs to the letters in the outbox.
func (c *Conversation) attribute(loss *Loss) *Loss {
	texts, files := c.comingAgain()
	for gone, numbers := range map[*Gone][]uint64{&loss.GoneMessages: texts, &loss.GoneFiles: files} {
		for _, number := range numbers {
			if gone.has(number) {
				gone.Queued = runs(append(gone.Queued, Run{number, number})).joined()
			}
		}
		gone.Latest = false // a part may have had a number that the source never saw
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
