package bridge

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBridgesThatOnlyGreetDoNotShutOutASlowerOne(t *testing.T) {
	for _, near := range []string{"passes nothing", "reads nothing", "hangs up", "passes nothing,passes nothing", "hangs up,never greets,passes nothing"} {
		for opening, limit := range map[time.Duration]time.Duration{2400 * time.Millisecond: 9 * time.Second, 7 * time.Second: time.Minute} {
			for _, outage := range []time.Duration{0, 3 * time.Minute} { // of the entries, in which every bridge lets the socket down
				synctest.Test(t, func(t *testing.T) {
					s, bridges := withBridges(t, strings.Split(near+",passes nothing", ",")...)
					far := bridges[len(bridges)-1]
					s.ways[len(bridges)-1].open = func(ctx context.Context) (net.Conn, error) {
						select {
						case <-time.After(opening):
							return far.connect(ctx)
						case <-ctx.Done():
							return nil, ctx.Err()
						}
					}
					exchange(s, outage)
					if far.fault.Store("works"); !exchange(s, limit+outage/2) {
						t.Errorf("behind bridges that %q, after an outage of %v, one that opens in %v was not reached", near, outage, opening)
					}
				})
			}
		}
	}
}

func TestASpareThatHangsOnlyDelaysTheWayBack(t *testing.T) {
	forEachFault(t, func(t *testing.T, spare string) {
		s, bridges := withBridges(t, "works", spare)
		exchange(s, time.Second)
		bridges[0].fault.Store("reads nothing") // which leaves its open connection stuck
		exchange(s, time.Second)
		if bridges[0].fault.Store("works"); !exchange(s, firstPatience+firstTimeout+time.Second) {
			t.Error(s.Problem())
		}
	})
}
