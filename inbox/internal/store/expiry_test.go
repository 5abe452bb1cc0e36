package store

import (
	"math"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAnIdleStreamLastsItsYearHoweverTheClockIsPutForward(t *testing.T) {
	for name, putForward := range map[string]func(*machine){
		"while it runs":        func(*machine) {},
		"while it is stopped":  func(m *machine) { m.stopFor(0) },
		"as the machine boots": func(m *machine) { m.offFor(0) },
	} {
		for _, days := range []int64{150, 1000} {
			t.Run(name, func(t *testing.T) {
				m := newMachine(t, math.MaxInt64)
				back, gone := m.newMessage(1), m.newMessage(2)
				testkit.Must(0, m.DeleteStream(t.Context(), back.id, true))
				testkit.Must(m.Reply(t.Context(), Draft{Stream: back.id, Body: []byte("waiting")}))
				m.wrongBy.Store(days * int64(aDay))
				putForward(m)
				for range 36 {
					m.run(10 * aDay)
				}
				m.stopFor(4 * aDay)
				if refusal := m.send(back, []byte("again")).Refusal; refusal != 0 {
					t.Fatalf("%d days ahead, a stream that was idle for 364 days got %v", days, refusal)
				}
				if replies := testkit.Must(m.Replies(t.Context(), back.id, 0, 1)); len(replies) != 1 || replies[0].Withdrawn {
					t.Errorf("%d days ahead, its replies are %v", days, replies)
				}
				m.run(100 * aDay)
				if refusal := m.send(gone, []byte("again")).Refusal; refusal != message.ErrExpired {
					t.Errorf("%d days ahead, a stream that was idle for 464 days got %v", days, refusal)
				}
			})
		}
	}
}
