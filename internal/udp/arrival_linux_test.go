package udp

import (
	"net/netip"
	"testing"
	"time"
)

func TestLateReaderGetsWhatCameAndWhen(t *testing.T) {
	s, batch := listen(t, netip.MustParseAddrPort("127.0.0.1:0")), []Datagram{{Data: make([]byte, 10)}}
	// The kernel starts to stamp a moment after the first socket asks.
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		before := time.Now()
		s.Write([]Datagram{{Addr: s.LocalAddr(), Data: []byte("x")}})
		_ = s.SetReadDeadline(before)
		time.Sleep(50 * time.Millisecond)
		reading := time.Now()
		if n, err := s.Read(batch); n != 1 || err != nil {
			t.Fatalf("past its deadline it read %d, %v", n, err)
		}
		if at := batch[0].Arrived; at.After(before.Add(-time.Millisecond)) && at.Before(reading) {
			return
		}
	}
	t.Errorf("the arrival was given as %v", batch[0].Arrived)
}
