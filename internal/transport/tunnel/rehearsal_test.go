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

func TestATunnelIsTriedIfItsEntryAnswersNoPaddingAtAll(t *testing.T) {
	const rate, step = 60_000, 100 * time.Millisecond
	for answers, want := range []verdict{moveToTLS, carryOn} {
		now, rival := time.Now(), span{length: time.Second}
		rival.Delivered = rate
		test, got := trial{rehearsal: newRehearsal(now, rival)}, carryOn
		for range answers {
			test.rehearsal.answered(1000)
		}
		for test.rehearsal != nil {
			now = now.Add(step)
			got = test.add(now, Report{Traffic: Traffic{Delivered: rate / 10}}, false)
		}
		if got != want {
			t.Errorf("after %d answers the verdict is %d, want %d", answers, got, want)
		}
	}
}
