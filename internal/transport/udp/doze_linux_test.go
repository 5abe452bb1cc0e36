package udp

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// flood always has something to read, so its reader never waits.
type flood struct {
	Socket
	each int
}

func (f flood) Read([]Datagram) (int, error) { return f.each, nil }
func (f flood) Close() error                 { return nil }

func TestABusyReaderLetsOtherSocketsBeServed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket, err := Tuned(flood{each: 1})
	near, far, pipeErr := os.Pipe()
	if err != nil || pipeErr != nil {
		t.Fatal(err, pipeErr)
	}
	defer socket.Close()
	defer near.Close()
	defer far.Close()
	var served atomic.Int64
	go func() {
		for _, err := near.Read(make([]byte, 1)); err == nil; _, err = near.Read(make([]byte, 1)) {
			served.Add(1)
		}
	}()
	const requests, readsEach = 30, 4 // left to itself, the runtime takes 10 to 20 naps
	reads, batch := 0, make([]Datagram, 32)
	for request := range int64(requests) {
		if _, err := far.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; served.Load() <= request; reads++ {
			_, _ = socket.Read(batch)
		}
	}
	if reads > requests*readsEach {
		t.Errorf("%d requests waited for %d reads", requests, reads)
	}
}
