package relayd

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
)

func TestAnExitFindsTheDestinationsThatItCannotServe(t *testing.T) {
	self := consensus.Relay{ID: keys.ID{1}, Addr: netip.MustParseAddrPort("203.0.113.9:8443")}
	lookup := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		names := map[string]string{"public.test": "203.0.113.50", "inside.test": "10.1.0.5", "self.test": "203.0.113.9", "broken.test": "?"}
		if names[host] != "" {
			host = names[host]
		}
		addr, err := netip.ParseAddr(host)
		return []netip.Addr{addr}, err
	}
	for destination, want := range map[string]string{
		"*:443": "", "public.test:7400": "", "203.0.113.0/24:*": "", "203.0.113.9:7400": "", "10.0.0.5:7400": "",
		"broken.test:7400": "check this machine's resolver",
		"inside.test:7400": `add "10.1.0.5/32" to allow_private`,
		"10.2.0.0/16:*":    `add "10.2.0.0/16" to allow_private`,
		"[fd00::5]:7400":   `add "fd00::5/128" to allow_private`,
		"self.test:7400":   `add "203.0.113.9/32" to allow_private`,
	} {
		doc := &consensus.Document{Relays: []consensus.Relay{self}, Destinations: []string{destination}}
		problems := destinationProblems(t.Context(), doc, self.ID, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}, lookup)
		if got := strings.Join(sentences(problems), "\n"); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%s: got %q, want %q", destination, got, want)
		}
	}
}

func TestAnExitReportsFailuresUntilAConnectionWorks(t *testing.T) {
	var f failures
	for _, step := range []struct {
		totals relay.Destinations
		want   string
	}{
		{relay.Destinations{Connected: 9, Unreachable: 50}, ""},
		{relay.Destinations{Connected: 9, Unreachable: 52}, ""},
		{relay.Destinations{Connected: 9, Unreachable: 55}, "firewall"},
		{relay.Destinations{Connected: 10, Unreachable: 60}, ""},
		{relay.Destinations{Connected: 10, Unreachable: 60, LookupFailed: 5}, "resolver"},
		{relay.Destinations{}, ""}, // after a pause for the quota
	} {
		if got := strings.Join(sentences(f.problems(step.totals)), ""); !strings.Contains(got, step.want) || (got == "") != (step.want == "") {
			t.Errorf("%+v: got %q", step.totals, got)
		}
	}
}

func TestTheVerdictNamesWhatIsInTheWay(t *testing.T) {
	for want, change := range map[string]func(*findings){
		"has its full weight": func(*findings) {},
		"router's public address": func(f *findings) {
			f.local.Address, f.local.PublishProblem = netip.MustParseAddrPort("192.168.1.5:8443"), "refused"
			f.standing = directory.Standing{}
		},
		"forward the port to this machine": func(f *findings) {
			f.local.Address, f.standing = netip.MustParseAddrPort("100.64.0.5:8443"), directory.Standing{Known: 1}
		},
		"out of service: an old file": func(f *findings) { f.network, f.local.Epoch = []string{"an old file"}, 0 },
		"but a closed port":           func(f *findings) { f.standing.Faults = []string{"a closed port"} },
		"but a broken resolver":       func(f *findings) { f.local.Problems = []string{"a broken resolver"} },
		"an entry for life":           func(f *findings) { f.cfg.Entry, f.cfg.Exit = false, true },
		"refusing new circuits":       func(f *findings) { f.local.Relay.Overloaded = true },
		"consensus is overdue":        func(f *findings) { f.local.Stale, f.standing.Epoch = true, 6 },
		"the authorities are late":    func(f *findings) { f.local.Stale = true },
		"shutting down":               func(f *findings) { f.local.State = "draining" },
		"catching up":                 func(f *findings) { f.standingErr = directory.ErrCatchingUp },
		"no consensus yet":            func(f *findings) { f.standing.Epoch, f.standing.Listed = 0, false },
		"until it has a consensus":    func(f *findings) { f.local.Epoch = 0 },
		"only 1 of the 4":             func(f *findings) { f.authorities, f.standing.Answered, f.standing.Listed = 4, 4, false },
		"this machine's connection":   func(f *findings) { f.standingErr = errors.New("no answer") },
	} {
		f := findings{
			cfg:      Defaults(),
			local:    Status{Version: directory.Version, QuotaPhase: "open", Epoch: 5, Address: netip.MustParseAddrPort("203.0.113.9:8443")},
			standing: directory.Standing{Epoch: 5, Known: 1, Reachable: 1, Listed: true, Side: consensus.Entry},
		}
		change(&f)
		if got, _ := f.verdict(); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
