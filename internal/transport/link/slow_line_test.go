package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
)

func TestANewPathDoesNotFloodALineThatWasJustFull(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, line := r.star(1, userPolicy)[0], &bottleneck{mbit: 0.064, buffer: time.Minute}
		r.from(r.server, line.carry)
		r.flood(s.out, Bulk, 1)
		r.pass(time.Minute)
		r.server.do(s.out.PathChanged)
		queue, _ := r.measure(line, 10*time.Second)
		within(t, "the queue", queue, 0, 2000)
	})
}

func TestDroppedChatIsNeitherHeldNorSent(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		l := r.star(1, userPolicy)[0].out
		r.server.do(func() {
			q, before := new(Queue), l.out.chatCells
			for range 5 {
				l.SendChat(q, r.server.Cells.New(cell.Data, 1))
			}
			l.DropChat(q)
			if q.Cancel(); l.out.chatCells != before || l.out.front(Chat) != nil {
				t.Errorf("the link holds %d more cells", l.out.chatCells-before)
			}
		})
	})
}
