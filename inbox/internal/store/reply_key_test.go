package store

import (
	"errors"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAKeyStandsForOneContentWhetherOrNotItsReplyIsHeld(t *testing.T) {
	for _, databases := range []int{1, 2} {
		p, sender := startOn(t, memories(databases), roomy), sourceIn(databases-1, 100)
		p.attach(sender, randomID(), []byte("gate A"))
		p.attach(sender, randomID(), []byte("gate B"))
		attachments := testkit.Must(p.Read(t.Context(), 0, 2))
		text := func(body string) func(*source) (uint64, error) {
			return func(s *source) (uint64, error) { return p.Reply(t.Context(), s.id, []byte(body), "key") }
		}
		file := func(content string) func(*source) (uint64, error) {
			return func(s *source) (uint64, error) { return p.replyFile(s, content, "key") }
		}
		stored := func(entry Entry) func(*source) (uint64, error) {
			return func(s *source) (uint64, error) {
				result := p.ReplyAll(t.Context(), []Draft{{Stream: s.id, Key: "key", File: &FileRef{Name: "plan.txt", Cursor: entry.Cursor}}})[0]
				return result.Number, result.Err
			}
		}
		posts := []func(*source) (uint64, error){
			text("gate A"), text("gate B"), text(""), file("gate A"), file("gate B"), file(""), stored(attachments[0]), stored(attachments[1]),
		}
		for first := range posts {
			s := sourceIn(0, first)
			p.send(s)
			testkit.Must(posts[first](s))
			for _, state := range []string{"held", "deleted"} {
				for second, post := range posts {
					if number, err := post(s); second == first && number != 1 || second != first && !errors.Is(err, ErrConflict) {
						t.Errorf("with %d databases, post %d after post %d, which is %s, gave %d, %v", databases, second, first, state, number, err)
					}
				}
				testkit.Must(0, p.Withdraw(t.Context(), s.id, 1))
			}
		}
	}
}

func TestRepliesWithoutKeysPushNoKeyOut(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s)
	drafts := make([]Draft, 2*remembered)
	for i := range drafts {
		drafts[i].Stream = s.id
	}
	drafts[0].Key = "only"
	p.ReplyAll(t.Context(), drafts)
	p.take(s)
	p.trimAll()
	if number := testkit.Must(p.Reply(t.Context(), s.id, nil, "only")); number != 1 {
		t.Errorf("the stream's only key gave reply %d", number)
	}
	p.pass(2 * message.Lifetime)
	if status := p.status(); status.Bytes != rowCost {
		t.Errorf("in the end the status is %+v", status)
	}
}
