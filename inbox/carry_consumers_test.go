package inbox

import "testing"

func TestARestoreKeepsAcknowledgementsUnlessItLosesAReply(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{false, true} {
		m := newMovingInbox(t, InitOptions{Shards: 2})
		check(m.send(m.resume(m.asker()), "two", "three"))
		backup := m.backUpNow()
		page, want := must(m.Next(m.ctx, "desk", Step{})), 1
		if must(m.Next(m.ctx, "desk", Step{Ack: []Ref{page[0].Ref, page[2].Ref}})); answered {
			must(m.Reply(m.ctx, page[0].Stream, []byte("thanks"), ""))
			want = len(page)
		}
		m.goBackTo(backup)
		if again := must(m.Next(m.ctx, "desk", Step{})); len(again) != want || !answered && again[0].ID != page[1].ID {
			t.Errorf("with a lost reply %t, the service is given %+v", answered, again)
		}
	}
}
