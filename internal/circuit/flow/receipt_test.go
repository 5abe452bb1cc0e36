package flow

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// converse has end 0 send requests, each of which end 1 answers, and returns whether all answers came.
// Neither end closes or renews, so nothing but the streams' own timers can bring a lost answer.
func (m *model) converse(requests, size int, gap time.Duration) bool {
	client, exit := m.ends[0], m.ends[1]
	client.wrote, exit.wrote = make([]byte, requests*size), make([]byte, requests*size)
	client.open, exit.open = true, true
	exit.onRead = func(n int) { exit.unwritten = append(exit.unwritten, make([]byte, n)...) }
	for range requests {
		client.unwritten = append(client.unwritten, make([]byte, size)...)
		end := m.now + gap
		m.run(end)
		m.now = end
	}
	m.run(10 * time.Hour)
	return len(client.read) == requests*size
}

func TestEveryAnswerArrivesThoughItsAcknowledgementWaits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := drawWeather(t)
		w.Sizes, w.Whims = [2]int{}, false
		gap := time.Duration(rapid.SampledFrom([]int{5, 100, 3000}).Draw(t, "gap")) * ms
		if m := newModel(t, w); !m.converse(rapid.IntRange(1, 8).Draw(t, "requests"), rapid.SampledFrom([]int{50, 110, 1500}).Draw(t, "size"), gap) {
			t.Fatalf("only %d bytes of answers came", len(m.ends[0].read))
		}
	})
}

func TestAMessageAndItsAnswerTakeTwoFrames(t *testing.T) {
	const requests = 20
	w := fair
	w.Sizes = [2]int{}
	m := newModel(t, w)
	if !m.converse(requests, 50, 10*time.Second) || m.frames != 2*requests {
		t.Errorf("%d requests took %d frames", requests, m.frames)
	}
}
