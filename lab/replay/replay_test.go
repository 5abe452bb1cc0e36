package replay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/lab/history"
)

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %.2f, want %v to %v", what, got, least, most)
	}
}

func TestChatOnAnIdleNetworkWaitsOnlyForDistance(t *testing.T) {
	r := Play(t, Config{Scenario: Small{}.With(Chat(5, 10*time.Second))})
	within(t, "the median wait", float64(r.Small.P50), 80, 85) // four hops each way
	within(t, "the longest wait", float64(r.Small.Max), 80, 100)
	within(t, "the distance", float64(r.Distance.Max), 80, 80)
	if r.Small.Count < 50 || r.Broken+r.FailedOpens+r.GivenUp+r.Damaged > 0 {
		t.Error(r)
	}
}

func TestAChangeHoldsForItsPeriodAndRepeats(t *testing.T) {
	r := Play(t, Config{
		Scenario: Small{}.With(Chat(1, 40*time.Second)),
		Changes:  []string{"middle* trunk=shared", "shared/up mbit=8 tcp=2", "10s-20s/20s shared mbit=2"},
	})
	for i, mbit := range []float64{8, 2, 8, 2} {
		from := time.Duration(i) * 10 * time.Second
		f := r.Between(from+time.Second, from+10*time.Second)
		within(t, "the trunk's rate", f.Link("shared").UpMbit, 0.9*mbit, 1.01*mbit)
		within(t, "TCP's rate", f.TCPUpMbit, 0.8*mbit, mbit)
	}
}

func TestAnExitsTCPCrossesItsLink(t *testing.T) {
	r := Play(t, Config{Scenario: Small{}.With(Uploads(2, 4, 10*time.Second))})
	within(t, "what the exit sent, over the payload", r.Link("exit0").UpMbit/r.CarriedMbit, 1.03, 1.2)
}

func TestAMistakenChangeIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"exit0":                 "want a target and a setting",
		"nobody mbit=1":         `no host or trunk matches "nobody"`,
		"exit0/sideways mbit=1": "neither up nor down",
		"exit0 mbit=0":          "mbit: want a rate",
		"exit0 speed=1":         "no such setting",
		"9s-2s exit0 cut":       "must end after it begins",
		"5s exit0 trunk=late":   "before the start",
	} {
		if _, err := parseChange(text, Small{}.With()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestMessagesOutliveTheirExitTheirInboxAndTheirOwnHost(t *testing.T) {
	const end = 40 * time.Second
	r := PlayMessages(t, Config{
		Scenario: Small{Exits: 2}.With(Chat(3, end), Uploads(1, 0.5, end)), Epoch: 15 * time.Second, Echoes: 2,
		Changes: []string{"5s-10s exit* kill", "15s-17s destination0 kill", "25s-26s client0 kill"},
	})
	if len(r.Violations) > 0 || r.Small.Never+r.Attachments.Never > 0 || r.Attachments.Count == 0 {
		t.Error(r, r.Violations)
	}
	within(t, "the longest wait", float64(r.Small.Max), 4000, 30000)
}

func TestBrokenPromisesAreFound(t *testing.T) {
	for change, want := range map[string]history.Kind{
		"5s exit0 cut":            Unanswered,
		"18s-26s entry0 pause":    Slow,
		"5s-330s entry0 loss=100": Dropped, // past the lease, and no excuse, unlike a cut
	} {
		r := PlayMessages(t, Config{Scenario: Small{}.With(Chat(1, 20*time.Second)), Changes: []string{change}, Echoes: 8, CalmFrom: 15 * time.Second, Drain: 6 * time.Minute})
		if !slices.ContainsFunc(r.Violations, func(v history.Violation) bool { return v.Kind == want }) {
			t.Errorf("%s: found %v, want %q", change, r.Violations, want)
		}
	}
}

func TestEverySeedsChangesParse(t *testing.T) {
	for seed := range uint64(300) {
		config := Seed(seed)
		for _, text := range config.Changes {
			if _, err := parseChange(text, config.Scenario); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}
