// Package quota spreads a relay's monthly traffic allowance over its billing period.
package quota

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"lanternpost/internal/base/config"
)

// Rule is a provider's allowance. Its zero Monthly means no limit.
type Rule struct {
	Monthly config.Size `toml:"monthly,omitzero"`
	// ResetDay is the day of the month on which a period starts, at 00:00 UTC.
	// A month too short for it uses its last day.
	ResetDay int `toml:"reset_day"`
	// Count is the billed direction: "sum", "out", "in", or "max" for the larger.
	Count string `toml:"count"`
}

const minMonthly config.Size = 1e6

// Check explains what is wrong with the rule.
func (r Rule) Check() error {
	var problems []error
	if r.Monthly != 0 && r.Monthly < minMonthly {
		problems = append(problems, fmt.Errorf("quota.monthly: %v is under %v", r.Monthly, minMonthly))
	}
	if r.ResetDay < 1 || r.ResetDay > 31 {
		problems = append(problems, fmt.Errorf("quota.reset_day: %d is not a day of the month", r.ResetDay))
	}
	if _, ok := counts[strings.ToLower(r.Count)]; !ok {
		problems = append(problems, fmt.Errorf(`quota.count: %q is not "sum", "out", "in" or "max"`, r.Count))
	}
	return errors.Join(problems...)
}

var counts = map[string]func(in, out int64) int64{
	"sum": func(in, out int64) int64 { return in + out },
	"out": func(_, out int64) int64 { return out },
	"in":  func(in, _ int64) int64 { return in },
	"max": func(in, out int64) int64 { return max(in, out) },
}

func (r Rule) billed(in, out int64) int64 { return counts[strings.ToLower(r.Count)](in, out) }

// nextReset returns the first start of a period after t.
func (r Rule) nextReset(t time.Time) time.Time {
	year, month, _ := t.UTC().Date()
	for ; ; month++ {
		lastDay := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
		if reset := time.Date(year, month, min(r.ResetDay, lastDay), 0, 0, 0, 0, time.UTC); reset.After(t) {
			return reset
		}
	}
}

// lastSecond returns that of the period in which t lies.
func (r Rule) lastSecond(t time.Time) time.Time { return r.nextReset(t).Add(-time.Second) }

// Usage is the bytes moved in one period.
type Usage struct {
	// Since is a moment in the period. It is zero until the first Advance, which makes it
	// the period's last second, so that the use is known to be no later if the rule changes.
	Since time.Time `toml:"since"`
	In    int64     `toml:"in"`
	Out   int64     `toml:"out"`
}

// Advance starts a new period if one is due. Give it only a time that can be trusted.
func (u *Usage) Advance(r Rule, now time.Time) {
	changed := !u.Since.Equal(r.lastSecond(u.Since))
	if u.Since.IsZero() || changed && now.Before(u.Since) {
		u.Since = now
	}
	if !now.Before(r.nextReset(u.Since)) {
		*u = Usage{Since: now}
	}
	u.Since = r.lastSecond(u.Since)
}

// Phase is how near a relay is to the end of its allowance.
type Phase uint8

const (
	// Open is normal service.
	Open Phase = iota
	// Leaving still serves, but asks to be left out of the next consensus.
	Leaving
	// Closing has just enough left to drain.
	Closing
	// Spent must be silent.
	Spent
	// Unrecorded must be silent too, since a restart would forget any further use.
	Unrecorded
)

func (p Phase) String() string {
	return [...]string{"open", "leaving", "closing", "spent", "unrecorded"}[p]
}

const (
	// floorRate is the slowest useful relay. Rather than pace below it, a relay
	// runs at this rate and stops before the period's end.
	floorRate = 1e6
	// notice is how long before stopping a relay leaves the consensus.
	notice = 2 * time.Hour
	// slices is the allowance over the most that may pass between two checks.
	slices = 400

	minCheck = 10 * time.Millisecond
	maxCheck = 30 * time.Second
)

// Plan is what a relay should do until the next check.
type Plan struct {
	Phase Phase
	// Rate is the cap on each direction, in bits a second.
	Rate    int64
	Used    int64
	ResetAt time.Time
	CheckIn time.Duration
}

// Plan paces a relay whose own cap is bandwidth, so that what is left would last
// the period at full use. What it does not use raises its later rate.
func (r Rule) Plan(u Usage, now time.Time, bandwidth int64) Plan {
	if u.Since.IsZero() {
		u.Since = now
	}
	plan := Plan{Rate: bandwidth, Used: r.billed(u.In, u.Out), ResetAt: r.nextReset(u.Since), CheckIn: maxCheck}
	if r.Monthly == 0 {
		return plan
	}
	monthly, directions := float64(r.Monthly), float64(r.billed(1, 1))
	left := monthly - float64(plan.Used)
	paced := 8 * left / directions / max(plan.ResetAt.Sub(now), maxCheck).Seconds()
	rate := min(float64(bandwidth), max(paced, floorRate))
	bytesPerSecond := rate * directions / 8
	plan.Rate = int64(rate)

	switch {
	case left <= 0:
		plan.Phase = Spent
		return plan
	case paced >= rate:
	case left <= monthly/100:
		plan.Phase = Closing
	case left <= monthly/100+min(monthly/10, bytesPerSecond*notice.Seconds()):
		plan.Phase = Leaving
	}
	plan.CheckIn = max(time.Duration(min(monthly/slices/bytesPerSecond, maxCheck.Seconds())*float64(time.Second)), minCheck)
	return plan
}
