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
