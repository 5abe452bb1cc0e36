package tunnel

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEntrySendsLittlePaddingHoweverMuchIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{started: time.Now().Add(-time.Second)}
		near, far := net.Pipe()
		go func() {
			defer near.Close()
			for range 10_000 {
				for _, request := range [][]byte{{255, 255}, {0, 0}, {9}} {
					s.answerPadding(near, request)
				}
				time.Sleep(100 * time.Microsecond)
			}
		}()
		if sent, _ := io.Copy(io.Discard, far); sent < mostPadding/4 || sent > 1.5*mostPadding {
			t.Errorf("it sent %d bytes in a second", sent)
		}
	})
}
