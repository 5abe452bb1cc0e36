package inbox

import (
	"testing"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

func TestAPortionIsWhatALateShardSavesInTime(t *testing.T) {
	var p portion
	for i, step := range []struct {
		messages int
		took     time.Duration
		want     int
	}{
		{1, 3 * portionTime, 1}, {1, portionTime / 4, 4}, {4, portionTime / 4, 16}, {0, portionTime / 2, 16},
		{16, 2 * portionTime, 8}, {8, 0, message.WindowCount}, {0, portionTime, 1},
	} {
		if p = p.after(step.messages, step.took); int(p)+1 != step.want {
			t.Fatalf("after step %d, a batch has %d messages, want %d", i, p+1, step.want)
		}
	}
}

func TestANewConnectionSavesItsBacklogInPortions(t *testing.T) {
	t.Parallel()
	r, _ := oneOfSeveral(t)
	s := &session{in: r.Inbox, batch: store.Batch{First: true}}
	for number := range uint64(6) {
		s.batch.Messages = append(s.batch.Messages, store.Incoming{Position: message.Position{Number: number + 1}, Body: []byte("text")})
		s.loan.add(loan{chat: 4 + frameCost})
	}
	saved := uint64(0)
	for _, want := range []int{1, 3, 2} {
		batch, borrowed, _ := s.takeBatch()
		if len(batch.Messages) != want || batch.After.Number != saved || batch.Messages[0].Number != saved+1 || borrowed.size() != int64(want)*(4+frameCost) {
			t.Fatalf("after %d, got %+v with %d bytes", saved, batch, borrowed.size())
		}
		if saved, s.portion = saved+uint64(want), 2; s.due != (saved < 6) {
			t.Fatalf("after %d, due is %v", saved, s.due)
		}
	}
}
