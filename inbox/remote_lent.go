package inbox

import (
	"context"
	"io"
	"sync/atomic"
)

// lentBody is a file's content for one request, which the transport may try to read after the answer.
type lentBody struct {
	*sizedBody
	over atomic.Bool
	turn chan bool // a Read holds its value, which says whether the content is unread
}

func lend(content *sizedBody) *lentBody {
	b := &lentBody{sizedBody: content, turn: make(chan bool, 1)}
	b.turn <- true
	return b
}

func (b *lentBody) Read(p []byte) (int, error) {
	unread := <-b.turn
	defer func() { b.turn <- unread }()
	if b.over.Load() {
		return 0, io.ErrClosedPipe
	}
	unread = false
	return b.sizedBody.Read(p)
}

// takeBack lets no further Read begin, and waits for one that is under way unless ctx ends.
func (b *lentBody) takeBack(ctx context.Context) (unread bool) {
	b.over.Store(true)
	select {
	case unread = <-b.turn:
		b.turn <- unread
	case <-ctx.Done():
	}
	return unread
}
