package relayd

import (
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
)

func TestWorkThatIsTurnedAwayIsAProblemForAnHour(t *testing.T) {
	for want, refuse := range map[string]func(*Status){
		"from one address": func(s *Status) { s.Tunnels.RefusedCrowded++ },
		"all its places":   func(s *Status) { s.Tunnels.Refused++ },
		"for load":         func(s *Status) { s.Relay.Refusals.Overloaded++ },
		"no local port":    func(s *Status) { s.Relay.Destinations.NoPort++ },
		"no open file":     func(s *Status) { s.Relay.Destinations.NoFile++ },
		"no memory":        func(s *Status) { s.Relay.Destinations.NoMemory++ },
		"no route":         func(s *Status) { s.Relay.Destinations.NoRoute++ },
	} {
		var seen troubles
		var status Status
		now := time.Now()
		after := func(d time.Duration) string {
			now = now.Add(d)
			seen.count(status, now)
			return strings.Join(seen.recent(now), "\n")
		}
		before := after(0)
		refuse(&status)
		if at, soon, late := after(0), after(time.Minute), after(time.Hour); before != "" || !strings.Contains(at, want) || soon != at || late != "" {
			t.Errorf("before: %q; at once: %q; soon: %q; after an hour: %q", before, at, soon, late)
		}
	}
}

func TestTheBudgetFitsA32BitAddressSpace(t *testing.T) {
	cfg, narrow := Defaults(), machine{memory: 16 << 30, descriptors: 1 << 16, narrow: true}
	byDefault := testkit.Must(narrow.share(cfg)).memory
	cfg.Memory = 3 << 30
	if set := testkit.Must(narrow.share(cfg)).memory; max(byDefault, set) >= 2<<30 || len(narrow.warnings(cfg)) != 1 {
		t.Errorf("%d bytes by default and %d when set higher, with the warnings %q", byDefault, set, narrow.warnings(cfg))
	}
}

func TestAnExitsSocketsComeOutOfItsMemory(t *testing.T) {
	cfg := Defaults()
	cfg.Exit, cfg.Memory = true, 128<<20
	l := testkit.Must(machine{memory: 1 << 30, descriptors: 1 << 16}.share(cfg))
	if l.sockets < l.relay/2-1 || l.relay+l.sockets+int64(l.tunnels)*tunnelBytes != int64(cfg.Memory) {
		t.Errorf("got %+v", l)
	}
}

func TestARelayNamesTheLimitOnSocketBuffersThatHoldsItBack(t *testing.T) {
	const traditional = 212992
	for _, test := range []struct {
		bandwidth config.Rate
		exit      bool
		limit     int
		warned    bool
	}{
		{20e6, false, traditional, false}, {100e6, false, traditional, true}, {5e6, true, traditional, false},
		{20e6, true, traditional, true}, {1e9, true, 4 << 20, false}, {1e9, true, 0, false},
	} {
		cfg := Defaults()
		cfg.Bandwidth, cfg.Exit = test.bandwidth, test.exit
		warnings := machine{memory: 1 << 30, descriptors: 1 << 16, socketBuffer: test.limit}.warnings(cfg)
		if strings.Contains(strings.Join(warnings, ""), "net.core.rmem_max") != test.warned {
			t.Errorf("%+v: %q", test, warnings)
		}
	}
}

func TestASmallExitLeavesRoomForTheProgram(t *testing.T) {
	cfg, host := Defaults(), machine{memory: 1 << 30, descriptors: 1 << 16}
	cfg.Entry, cfg.Exit = false, true
	for memory := int64(minMemory); memory <= 80<<20; memory += 4 << 20 {
		cfg.Memory = config.Size(memory)
		l, warned := testkit.Must(host.share(cfg)), len(host.warnings(cfg)) > 0
		fits := programMemory+relay.RuntimeMemory(l.relay)+l.relay/2 <= memory
		if l.relay < 21<<20 || warned != (memory < keptMemory) || !fits && !warned {
			t.Errorf("got %+v, with the warnings %q", l, host.warnings(cfg))
		}
	}
}
