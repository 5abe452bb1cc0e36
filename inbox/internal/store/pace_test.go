package store

import (
	"slices"
	"testing"
	"time"
)

// beatAfter runs a pace for some seconds, and returns its longest rest in the last.
func beatAfter(p *pace, op *operation, perSecond int, now *time.Time) (longest time.Duration) {
	const step = 10 * time.Millisecond
	group := slices.Repeat([]*operation{op}, perSecond/100)
	for left := 8 * time.Second; left > 0; left, *now = left-step, now.Add(step) {
		if rest := p.rest(group, 0, *now); left < time.Second {
			longest = max(longest, rest)
		}
	}
	return longest
}

func TestOnlyAMachineThatIsShortOfCPUAndHasManySourcesAtWorkHasABeat(t *testing.T) {
	chat, service, now := &operation{fromSource: true}, &operation{}, time.Unix(1e9, 0)
	var load float64
	p := pace{busy: func(time.Time) float64 { return load }}
	for _, c := range []struct {
		op        *operation
		perSecond int
		load      float64
		want      time.Duration
	}{
		{chat, 50_000, 0.9, longestBeat},
		{chat, 50_000, easyLoad, 0},
		{chat, 2000, 0.43, longestBeat / 4},
		{chat, 200, 1, 0},
		{chat, 400, 1, longestBeat / 2},
		{service, 50_000, 1, 0},
	} {
		load = c.load
		if beat := beatAfter(&p, c.op, c.perSecond, &now); beat != c.want {
			t.Errorf("%+v has a beat of %v", c, beat)
		}
		calm := pace{busy: p.busy, window: now, load: p.load, beat: p.beat}
		if beat := calm.rest([]*operation{c.op}, 0, now.Add(paceWindow)); beat != 0 {
			t.Errorf("%+v still has a beat of %v after a calm", c, beat)
		}
	}
}

// A longer beat lowers the load, and the system tells that late.
func TestTheBeatSettlesWhereCommitsAreMostOfTheLoad(t *testing.T) {
	for _, cost := range []time.Duration{3 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
		var p pace
		var shown float64
		var shownAt time.Time
		p.busy = func(now time.Time) float64 {
			if now.Sub(shownAt) >= 500*time.Millisecond {
				shown, shownAt = min(1, 0.2+cost.Seconds()/max(p.beat, 5*time.Millisecond).Seconds()/2), now
			}
			return shown
		}
		chat, now := &operation{fromSource: true}, time.Unix(1e9, 0)
		beatAfter(&p, chat, 5000, &now)
		beatAfter(&p, chat, 5000, &now)
		var beats []time.Duration
		for range 5 {
			beatAfter(&p, chat, 5000, &now)
			now, beats = now.Add(time.Second/3), append(beats, p.beat)
		}
		if least := slices.Min(beats); least == 0 || slices.Max(beats) > least*3/2 {
			t.Errorf("at a cost of %v, the beats are %v", cost, beats)
		}
	}
}
