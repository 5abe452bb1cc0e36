package message

import (
	"testing"
	"time"
)

func TestAWindowHoldsLittleForAnInboxThatStopsAnswering(t *testing.T) {
	const chunkTime = time.Second * ChunkSize / 2.5e6 // at 20 Mbit/s
	var w window
	now := time.Unix(0, 0)
	for range 100 {
		now, w.held = now.Add(chunkTime), w.held+ChunkSize
		w.moved(ChunkSize, now)
	}
	for w.isOpen(now) {
		now, w.held = now.Add(chunkTime), w.held+ChunkSize
	}
	if w.held > leastWindow+1e6 {
		t.Errorf("it holds %d bytes", w.held)
	}
}

func TestAnUploadsWindowFitsItsRoundTrip(t *testing.T) {
	const rate = 2.5e6
	for quickest, want := range map[time.Duration]float64{0: 1, time.Millisecond: 0.25, 300 * time.Millisecond: 0.5, time.Second: 1} {
		now := time.Unix(0, 0)
		w := window{recent: rate, at: now}
		if quickest > 0 {
			w.answered(2 * quickest)
			w.answered(quickest)
			w.answered(3 * quickest)
		}
		for w.isOpen(now) {
			w.held += 1000
		}
		if got := float64(w.held) / (leastWindow + rate); got < want || got > want+0.01 {
			t.Errorf("after an answer in %v, it holds %.2f of a whole window, want %v", quickest, got, want)
		}
	}
}
