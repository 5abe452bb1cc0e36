package bridge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASpareThatHangsDoesNotHoldUpABridgeThatWorksBetweenCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withBridges(t, "works", "never greets")
		for cut := range 6 {
			for range 3 {
				if !exchange(s, 3*time.Second) {
					t.Fatalf("it stalls after %d cuts", cut)
				}
				time.Sleep(time.Second)
			}
			s.mu.Lock()
			_ = s.conn.stream.Close()
			s.mu.Unlock()
			synctest.Wait()
		}
	})
}
