package message

import "time"

// followUp covers the time between a message's receipt and its reply. The inbox owes nothing then, so only
// the heartbeat would find a path that has died with the reply on it. It is under the stream's lock.
type followUp struct {
	timer     *time.Timer
	unreplied uint64 // messages that were saved since the last lull, less the replies that have followed
}

// expectReplies follows a receipt for so many messages.
func (c *connection) expectReplies(count uint64) {
	f := &c.followUp
	if f.unreplied += count; f.timer == nil {
		f.timer = time.AfterFunc(promptAnswer, c.onLull)
	} else {
		f.timer.Reset(promptAnswer)
	}
}

func (f *followUp) noteReply() { f.unreplied -= min(f.unreplied, 1) }

// onLull has the path tested once, if the user waits for a reply and a message has had none. The inbox takes no part in that.
func (c *connection) onLull() {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	// A message that is on its way is a test in itself, and its receipt leads here again.
	if c.ctx.Err() != nil || c.written > 0 {
		return
	}
	if c.followUp.unreplied > 0 && s.receivers > 0 {
		c.circuit.Ask()
	}
	c.followUp.unreplied = 0
}
