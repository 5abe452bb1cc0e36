package pace

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/clock"
)

func TestBucketAllowsItsRateAndBurst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const rate, depth = 1000, 500
		var bucket Bucket
		now, allowed := time.Second, 0
		for _, n := range rapid.SliceOfN(rapid.IntRange(1, depth), 1, 200).Draw(t, "requests") {
			now += time.Duration(rapid.IntRange(0, 300).Draw(t, "pause")) * time.Millisecond
			if !bucket.Allow(now, rate, depth, n) {
				if now = bucket.Reaches(float64(n), rate); !bucket.Allow(now, rate, depth, n) {
					t.Fatal("it refused at the time that it named")
				}
			}
			if allowed += n; float64(allowed) > depth+rate*(now-time.Second).Seconds()+1 {
				t.Fatalf("%d bytes by %v", allowed, now)
			}
		}
	})
}

func TestFloodLeavesNoLastingDebt(t *testing.T) {
	var bucket Bucket
	bucket.Refill(time.Second, 1000, 500)
	bucket.Take(1e9)
	if !bucket.Allow(10*time.Second, 1000, 500, 100) {
		t.Error("the bucket is still in debt")
	}
}

func TestMeterTellsChatFromBulk(t *testing.T) {
	var chat, bulk Meter
	ahead := 0
	for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
		if !chat.Chat(now, 0, 500) {
			t.Fatal("chat was demoted")
		}
		for range 100 {
			if bulk.Chat(now, 0, 1300) {
				ahead++
			}
		}
	}
	if ahead > 590*100/10 {
		t.Errorf("%d cells of a 10 Mbit/s transfer went ahead", ahead)
	}
}

func TestMeterAllowsAQuarterOfAFastLine(t *testing.T) {
	const line, length = 10e6, 10 * time.Second
	var m Meter
	ahead := 0.0
	for now := time.Second; now < time.Second+length; now += time.Millisecond {
		for m.Chat(now, line, 1000) {
			ahead += 1000
		}
	}
	if part := ahead / line / length.Seconds(); part < 0.24 || part > 0.26 {
		t.Errorf("%.2f of the line went ahead", part)
	}
}

// sender wants a rate, and keeps to its grant. A liar says that it is held all the same.
type sender struct {
	Wants  float64
	Weight int
	liar   bool
	flow   Inflow
	sent   float64 // its mean rate, once the grants have settled
}

func share(capacity float64, senders []sender) {
	const settle, measure = 3 * time.Second, 2 * time.Second
	var intake Intake
	owed := make([]float64, len(senders))
	intake.Update(time.Second, capacity)
	for now := clock.Time(0); now < settle+measure; now += IntakePeriod {
		for i := range senders {
			s := &senders[i]
			grant := intake.Grant(&s.flow, s.Weight)
			rate := min(grant, s.Wants)
			owed[i] += rate * IntakePeriod.Seconds()
			intake.Count(time.Second+now, &s.flow, int(owed[i]), s.Weight, s.liar || grant < s.Wants)
			if owed[i] -= math.Floor(owed[i]); now >= settle {
				s.sent += rate * IntakePeriod.Seconds() / measure.Seconds()
			}
		}
		intake.Update(time.Second+now+IntakePeriod, capacity)
	}
}

// fairLevel is the max-min fair rate of one unit of weight.
func fairLevel(capacity float64, senders []sender) float64 {
	low, high := 0.0, capacity
	for range 50 {
		level, total := (low+high)/2, 0.0
		for _, s := range senders {
			total += min(s.Wants, level*float64(s.Weight))
		}
		if total > capacity {
			high = level
		} else {
			low = level
		}
	}
	return low
}

func TestIntakeIsMaxMinFair(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.Float64Range(2e6, 125e6).Draw(t, "capacity")
		senders := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) sender {
			wants := rapid.SampledFrom([]float64{0.001, 0.01, 0.05, 0.2, 0.5, 10}).Draw(t, "wants")
			return sender{Wants: wants * capacity, Weight: rapid.IntRange(1, 8).Draw(t, "weight")}
		}), 1, 40).Draw(t, "senders")
		share(capacity, senders)
		level, total := fairLevel(capacity, senders), 0.0
		for i, s := range senders {
			total += s.sent
			if fair := min(s.Wants, level*float64(s.Weight)); s.sent < 0.75*fair {
				t.Fatalf("sender %d got %.0f, and its fair rate is %.0f", i, s.sent, fair)
			}
		}
		if total > 1.05*capacity {
			t.Fatalf("together they sent %.2f times the capacity", total/capacity)
		}
	})
}

func TestClaimingToBeHeldTakesLittleFromOthers(t *testing.T) {
	const capacity = 12.5e6
	senders := append(slices.Repeat([]sender{{Wants: 200, Weight: 8, liar: true}}, 500), sender{Wants: capacity, Weight: 1})
	if share(capacity, senders); senders[500].sent < capacity/2 {
		t.Errorf("beside liars that use 1%% of the link, a sender got %.0f%%", 100*senders[500].sent/capacity)
	}
}

func TestANewSenderGetsOnlyPartOfTheRoomAndAHeldOneSoonAllOfIt(t *testing.T) {
	const capacity = 12.5e6
	var intake Intake
	var flow Inflow
	now := time.Second
	intake.Update(now, capacity)
	within(t, "the first grant", intake.Grant(&flow, 1)/capacity, 0.05, 0.25)
	for range 4 {
		intake.Count(now, &flow, int(intake.Grant(&flow, 1)*IntakePeriod.Seconds()), 1, true)
		now += IntakePeriod
		intake.Update(now, capacity)
	}
	within(t, "the grant after four updates", intake.Grant(&flow, 1)/capacity, 0.9, 1)
	intake.Update(now+time.Second, capacity)
	within(t, "the circuits that are remembered after a pause", intake.Circuits(), 0, 0)
}
