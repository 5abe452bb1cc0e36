package tcp

import (
	"errors"
	"io"
	"runtime"
	"testing"
)

// onceReset tells a write of the reset, and by then has told a read of an end.
type onceReset struct{ writing, ended chan struct{} }

var errReset = errors.New("reset")

func (c onceReset) Read([]byte) (int, error) {
	<-c.writing
	close(c.ended)
	return 0, io.EOF
}

func (c onceReset) Write([]byte) (int, error) {
	close(c.writing)
	<-c.ended
	runtime.Gosched()
	return 0, errReset
}

func TestAResetDuringABlockingWriteIsNoCleanEnd(t *testing.T) {
	transfers := blockingTransfers{conn: onceReset{make(chan struct{}), make(chan struct{})}}
	go func() { _, _ = transfers.write([]byte("x")) }()
	if _, err := transfers.read(make([]byte, 1)); !errors.Is(err, errReset) {
		t.Errorf("the read gave %v", err)
	}
}
