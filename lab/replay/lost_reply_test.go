package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Every receipt has come by the fault, and no reply has been made. A third of the users lose their entry or their exit.
func TestAPathThatDiesBetweenReceiptAndReplyCostsSeconds(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"entry0", "exit0"} {
		for _, fault := range []string{"kill", "pause", "cut"} {
			t.Run(relay+" "+fault, func(t *testing.T) {
				t.Parallel()
				users := Flow{Users: 30, Bytes: 100, ReplyBytes: 300, From: time.Second}
				s := Small{Entries: 3, Exits: 3, Middles: 8, OneWay: 30 * time.Millisecond}.With(users)
				for i := range s.Sends {
					s.Sends[i].ReplyAfter = 700 * time.Millisecond
				}
				r := PlayMessages(t, Config{Scenario: s, Changes: []string{"1600ms " + relay + " " + fault}})
				if slowest := slices.Max(r.Waits); slowest > 4*time.Second || len(r.Violations) > 0 {
					t.Errorf("the slowest reply took %v; violations: %v", slowest, r.Violations)
				}
			})
		}
	}
}

// slowestIdleReply returns the longest wait for replies that are posted at one time to users who have long been idle.
func slowestIdleReply(t *testing.T, config Config, postedAt time.Duration) time.Duration {
	s := Small{Exits: 2, Destinations: 2, OneWay: 30 * time.Millisecond}.With(Flow{Users: 20, Bytes: 100, ReplyBytes: 300})
	for i := range s.Sends {
		s.Sends[i].ReplyAfter = postedAt
	}
	config.Scenario, config.Prekeys, config.Drain = s, true, postedAt+2*time.Minute
	r := PlayMessages(t, config)
	if len(r.Violations) > 0 {
		t.Error(r.Violations)
	}
	return slices.Max(r.Waits)
}

func TestAnIdleSourceHasItsReplyPastASilentMachineInTenSeconds(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "cut"} {
		if wait := slowestIdleReply(t, Config{SecondPlace: true, Changes: []string{"6s destination1 " + fault}}, 6*time.Second); wait > 10*time.Second {
			t.Errorf("after a %s, a reply took %v", fault, wait)
		}
	}
}

// The replies are posted as the outage begins, so TCP has backed off by its end.
func TestIdleSourcesAreBackWithinFiveSecondsOfTheirInbox(t *testing.T) {
	t.Parallel()
	const from = 6 * time.Second
	for _, outage := range []time.Duration{4 * time.Second, 9 * time.Second, 18 * time.Second, 35 * time.Second, 150 * time.Second} {
		for _, fault := range []string{"pause", "cut"} {
			change := fmt.Sprint(from, "-", from+outage, " destination0 ", fault)
			if late := slowestIdleReply(t, Config{Changes: []string{change}}, from) - outage; late > 5*time.Second {
				t.Errorf("%s: a reply came %v after the inbox", change, late)
			}
		}
	}
}

func TestANewStreamLeavesAMachineThatIsCutOffInTwoSeconds(t *testing.T) {
	t.Parallel()
	s := Small{Destinations: 2, OneWay: 30 * time.Millisecond}.With(Flow{Users: 5, Bytes: 100, From: 2 * time.Second, Cold: true})
	r := PlayMessages(t, Config{Scenario: s, Prekeys: true, SecondPlace: true, Changes: []string{"1s destination1 cut"}})
	if slowest := slices.Max(r.Waits); slowest > 2500*time.Millisecond || len(r.Violations) > 0 {
		t.Errorf("the slowest message took %v; violations: %v", slowest, r.Violations)
	}
}

// The exit's ready connection to that machine is being renewed for part of this time.
func TestNoReadyConnectionHoldsANewStreamAtAMachineThatIsCutOff(t *testing.T) {
	t.Parallel()
	for from := 16 * time.Second; from < 28*time.Second; from += time.Second {
		s := Small{Destinations: 2, OneWay: 30 * time.Millisecond}.With(Flow{Users: 5, Bytes: 100, From: from, Cold: true})
		r := PlayMessages(t, Config{Scenario: s, Prekeys: true, SecondPlace: true, Changes: []string{"15s destination1 cut"}})
		if slowest := slices.Max(r.Waits); slowest > 2500*time.Millisecond || len(r.Violations) > 0 {
			t.Errorf("at %v the slowest message took %v; violations: %v", from, slowest, r.Violations)
		}
	}
}
