package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestATextIsDeclinedOnlyBeforeItIsKeptAndAcceptedOnlyAfter(t *testing.T) {
	p, _, s := answerable(t)
	p.post(Draft{Stream: s.id})
	text := p.pending(s, 1)[0].Position
	say := func(kept uint64) message.Mark {
		outcome := testkit.Must(p.Append(t.Context(), Batch{Stream: s.id, Download: text, Had: message.Had{Kept: kept}}))
		p.want("a word about a text", outcome.Refusal, 0)
		return outcome.Mark
	}
	if say(message.Declined) != say(1) {
		t.Error("a source can make marks without end, by changing its mind")
	}
	s.Taken, s.Kept = text, 1
	if p.send(s); p.replyNumbered(s, 1).Taken || p.summary().RepliesReceived != 0 {
		t.Error("a declined text is taken")
	}
	if say(1) != say(message.Declined) || !p.replyNumbered(s, 1).Taken || p.summary().RepliesReceived != 1 {
		t.Error("an accepted text is not taken for good")
	}
}
