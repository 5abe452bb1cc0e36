package replay

import (
	"testing"
	"time"
)

func TestAnIdleStreamMovesUnderTwoMegabytesADay(t *testing.T) {
	t.Parallel()
	const from, to = 2 * time.Minute, 22 * time.Minute
	for _, oneWay := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		s := Small{OneWay: oneWay}.With(Flow{Bytes: 300})
		s.Sends = append(s.Sends, s.Sends[0])
		s.Sends[1].At = to + time.Second
		client := PlayMessages(t, Config{Scenario: s}).Between(from, to).Link("client0")
		perDay := float64(client.Up.Bytes+client.Down.Bytes) * 24 / (to - from).Hours() / 1e6
		t.Logf("at %v a hop, %.2f MB a day", oneWay, perDay)
		within(t, "the MB a day", perDay, 1, 2)
	}
}
