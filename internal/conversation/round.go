package conversation

import (
	"context"
	"slices"
	"time"
)

const (
	// ReplyWait is how long a reply is kept back for unfinished sends. A script runs a killed one again well within it.
	ReplyWait = 2 * time.Second
	// replyJob is the turn that a reply holds as it waits, so that no new send begins meanwhile.
	replyJob  = "reply"
	replyPoll = 10 * time.Millisecond
)

// BeforeReply must return just before a new reply is shown. The same words or file may be the answer to that
// reply, so from then on they are a new message, whatever became of an earlier send. It therefore first gives
// the unfinished sends up to wait, in which to finish or to be run again.
func (f *File) BeforeReply(ctx context.Context, wait time.Duration) error {
	if err := f.Reload(); err != nil {
		return err
	}
	notes, _, err := f.notes()
	if err != nil {
		return err
	} else if len(notes) == 0 && !f.roundHasSends() {
		return f.sweepUnrecorded(ctx)
	}
	done, err := f.AskTurn(ctx, replyJob, 2*wait)
	if err != nil {
		return err
	}
	defer done()
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	ready := func() bool { return waiting.Err() != nil || !f.roundHasSends() }
	for ended := false; !ended && err == nil; {
		if err = ctx.Err(); err != nil {
			break
		} else if !ready() {
			time.Sleep(replyPoll)
			err = f.Reload()
			continue
		}
		err = f.withDead(ctx, func(c *Conversation, dead []string) error {
			if ended = ready(); ended { // a send may have come since, or a dead one's note
				c.round++
				c.closeEarlier(dead)
			}
			return nil
		})
	}
	return err
}

// Overtaken reports whether a reply has been shown since the send began to deliver, so that its next run is new.
func (s *Sending) Overtaken() bool {
	_ = s.file.Reload() // or else what it last read is all that is known
	own := s.file.record(s.head.ID)
	return own != nil && own.Round != s.file.round
}

func (c *Conversation) roundHasSends() bool {
	return slices.ContainsFunc(c.sends, func(r record) bool { return r.Round == c.round && !r.isQueued() })
}
