// Package logqueue keeps a daemon working while whatever reads its log has stalled.
package logqueue

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueued is the most bytes that wait for the reader. Further lines are dropped and counted.
	maxQueued = 1 << 20
	// closeWait is how long Close waits for the reader.
	closeWait = time.Second
)

// Queue is a writer that never blocks. Each Write is one line, which reaches the log whole and in order, or is counted.
type Queue struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int           // lines that would have followed those
	drained chan struct{} // nil unless a goroutine is writing
}

// New returns a Queue that writes to a log.
func New(to io.Writer) *Queue { return &Queue{to: to} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 || q.bytes+len(line) > maxQueued {
		q.dropped++
	} else {
		q.lines, q.bytes = append(q.lines, append([]byte{}, line...)), q.bytes+len(line)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for {
		q.mu.Lock()
		lines, dropped := q.lines, q.dropped
		q.lines, q.bytes, q.dropped = nil, 0, 0
		if len(lines) == 0 && dropped == 0 {
			close(q.drained)
			q.drained = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		for _, line := range lines {
			_, _ = q.to.Write(line) // there is nowhere to report a failure
		}
		if dropped > 0 {
			slog.New(slog.NewTextHandler(q.to, nil)).Warn("the log was not being read, so lines were dropped", "lines", dropped)
		}
	}
}

// Close gives the reader a moment to take what waits.
func (q *Queue) Close() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(closeWait):
		}
	}
}
