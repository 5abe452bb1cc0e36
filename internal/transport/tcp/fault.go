package tcp

import (
	"errors"
	"io"
	"os"
	"sync"
)

// writeFault keeps a write's error for the reader. The kernel reports a reset or a timeout once, and
// a read that follows finds only an end. sending is held from before the system call until the error is kept.
type writeFault struct {
	sending sync.Mutex
	broken  error
}

func (f *writeFault) endOfInput() error {
	f.sending.Lock()
	defer f.sending.Unlock()
	if f.broken != nil {
		return f.broken
	}
	return io.EOF
}

// blockingTransfers is for systems whose writes cannot be made one system call at a time.
// The end of the input is told only once a write that is under way has returned.
type blockingTransfers struct {
	writeFault
	conn io.ReadWriter
}

func (t *blockingTransfers) read(b []byte) (int, error) {
	n, err := t.conn.Read(b)
	if errors.Is(err, io.EOF) {
		err = t.endOfInput()
	}
	return n, err
}

func (t *blockingTransfers) write(b []byte) (int, error) {
	t.sending.Lock()
	defer t.sending.Unlock()
	n, err := t.conn.Write(b)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.broken = err
	}
	return n, err
}
