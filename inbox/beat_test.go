package inbox

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// play offers a batch from one of several streams at each gap for a second, and commits whenever the
// rhythm allows. It returns how many commits the last half took, and the longest that one was held.
func play(streams int, gap time.Duration, each func(*rhythm)) (commits int, longest time.Duration) {
	var r rhythm
	start := time.Unix(1e9, 0)
	for i, due := 0, start; time.Duration(i)*gap < time.Second; i++ {
		now := start.Add(time.Duration(i) * gap)
		if r.noteBatch(StreamID{byte(1 + i%streams)}, 1, now); now.Before(due) {
			continue
		}
		each(&r)
		if due = r.next(now); now.Sub(start) >= time.Second/2 {
			commits, longest = commits+1, max(longest, due.Sub(now))
		}
	}
	return commits, longest
}

func TestOnlyACrowdThatKeepsUpWaitsForTheBeat(t *testing.T) {
	const ms = time.Millisecond
	nothing := func(*rhythm) {}
	full := func(each func(*rhythm)) func(*rhythm) {
		return func(r *rhythm) {
			r.fullUntil = r.windowAt.Add(fullFor)
			each(r)
		}
	}
	for name, test := range map[string]struct {
		streams int
		gap     time.Duration
		each    func(*rhythm)
		beat    time.Duration
	}{
		"a crowd":                                     {100, ms, nothing, shortBeat},
		"a crowd, and short of CPU":                   {100, ms, func(r *rhythm) { r.napsAreLate = 2 * lateNap }, 2 * shortBeat},
		"a few messages":                              {100, 8 * ms, nothing, 0},
		"one fast source":                             {1, ms, nothing, 0},
		"an upload in a crowd":                        {100, ms, func(r *rhythm) { r.backlog = true }, 0},
		"pages of 20 ms":                              {100, ms, func(r *rhythm) { r.notePage(20, false, r.beatAt) }, shortBeat},
		"pages of 150 ms":                             {100, ms, func(r *rhythm) { r.notePage(150, false, r.beatAt) }, 0},
		"a full machine, and a few messages":          {100, 8 * ms, full(nothing), 0},
		"a full machine, and one reply after another": {100, ms, full(func(r *rhythm) { r.calls = 1 }), fullBeat},
		"a full machine, and pages of 150 ms":         {100, ms, full(func(r *rhythm) { r.notePage(150, false, r.beatAt) }), fullBeat},
		"a full machine, and full pages":              {100, ms, full(func(r *rhythm) { r.notePage(150, true, r.beatAt) }), 0},
		"one reply after another":                     {100, ms, func(r *rhythm) { r.calls = 1 }, 0},
	} {
		commits, longest := play(test.streams, test.gap, test.each)
		if longest > test.beat || test.beat > 0 && commits > int(time.Second/2/test.beat)+1 {
			t.Errorf("%s: %d commits in half a second, held for up to %v", name, commits, longest)
		}
	}
}

func TestOnlyAReaderThatIsBehindStopsTheBeat(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "1", "2", "3", "4", "5"))
	refs := Refs(r.all())
	for _, test := range []struct {
		step   Step
		behind bool
	}{{Step{}, false}, {Step{Ack: refs[:2], Delete: true, Limit: 1}, false}, {Step{Ack: refs[2:3], Limit: 1}, true}} {
		must(r.Next(r.ctx, "service", test.step))
		r.beat.update(func(now *rhythm) {
			if now.hurryUntil.IsZero() == test.behind {
				t.Errorf("after %+v, the beat stops until %v", test.step, now.hurryUntil)
			}
		})
	}
}

func TestShardsShareOneBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		b := beat{rhythm: rhythm{beatAt: start, busyUntil: start.Add(time.Hour)}}
		var shards sync.WaitGroup
		for range 6 {
			shards.Go(func() { b.gather(nil) })
		}
		if shards.Wait(); time.Since(start) != shortBeat {
			t.Errorf("the last waited for %v", time.Since(start))
		}
	})
}

func TestOnlyACrowdThatWaitsLongStrainsTheInbox(t *testing.T) {
	for _, test := range []struct {
		gap      time.Duration
		batches  int
		strained bool
	}{{2 * shortBeat, 1000, false}, {time.Second, 3, false}, {lateBeat, busyTurns, true}} {
		var b beat
		now := time.Unix(1e9, 0)
		for range 2 * strainedBeats {
			for i := range test.batches {
				b.noteBatch(StreamID{byte(i)}, 1, now)
			}
			now = now.Add(test.gap)
			b.next(now)
		}
		if b.isStrained(now) != test.strained || b.isStrained(now.Add(strainedFor)) {
			t.Errorf("with %+v, it is strained until %v", test, b.strainedUntil)
		}
	}
}
