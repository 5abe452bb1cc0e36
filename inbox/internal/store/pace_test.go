package store

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAMachineThatSourcesKeepBusyHasABeat(t *testing.T) {
	chat, service := &operation{fromSource: true}, &operation{}
	for _, c := range []struct {
		op        *operation
		perSecond int
		want      time.Duration
	}{{chat, 500, 0}, {chat, 1500, shortestBeat}, {chat, 50_000, longestBeat}, {service, 50_000, 0}} {
		var p pace
		group, now := slices.Repeat([]*operation{c.op}, c.perSecond/100), time.Duration(0)
		for ; now < time.Second; now += 10 * time.Millisecond {
			if beat := p.beatAfter(group, now); now >= paceWindow && beat != c.want {
				t.Fatalf("%+v has a beat of %v after %v", c, beat, now)
			}
		}
		if beat := p.beatAfter(group[:1], now+paceWindow); beat != 0 {
			t.Errorf("%+v still has a beat of %v after a calm", c, beat)
		}
	}
}
