// Package plan describes a testnet run so that any number of machines can each
// play their part of it alone. A plan is a scenario folder with a plan.json added.
package plan

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
	"lanternpost/lab/traffic/messages"
)

const (
	version  = 1
	planFile = "plan.json"

	// MaxMachines is the most machines that a plan may span.
	MaxMachines = 1000
	maxHosts    = 1<<16 - 1
)

// Settings are what a plan adds to its scenario.
type Settings struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Seed gives every key. Whoever has the plan has the keys.
	Seed     uint64          `json:"seed"`
	Epoch    config.Duration `json:"epoch"`
	Duration config.Duration `json:"duration"` // until the last send
	Drain    config.Duration `json:"drain"`    // how much longer answers count
	// ProbeInterval is the least time between drills. Zero is the authorities' default.
	ProbeInterval config.Duration `json:"probe_interval,omitzero"`
	// SpareWeights has the authorities vote each relay's spare capacity, to show what herding looks like.
	SpareWeights bool `json:"spare_weights,omitempty"`
	// Lanes spreads each pair of relays' legs over this many links, as sparse as in a network so many times larger.
	Lanes int `json:"lanes,omitempty"`
	// Bundles has a switch on each machine carry all datagrams, many in one packet, which saves most of
	// the packets between machines. It is off because it needs Linux and a large MTU, and shuts out clients
	// from outside. Turn it on where those packets set the limit. See journal/bundles.md.
	Bundles bool `json:"bundles,omitempty"`
	// BundleTCP has the switches carry exits' TCP to the inboxes too, which halves the packets that Bundles leaves. It is off because
	// it needs root, and adds up to 34 ms to a short round trip. Turn it on for hundreds of machines. See journal/full-size.md.
	BundleTCP bool `json:"bundle_tcp,omitempty"`
	// LargeSegments makes exits' TCP segments four times as large, as a network card's offloads would spare a real exit that work. The lines
	// still count small segments. It is off because it hides that cost. Turn it on with Bundles. See journal/full-size.md.
	LargeSegments bool `json:"large_segments,omitempty"`
	// BelieveFounders founds the network on the relays' word, which saves five minutes of drills if 6,000 relays' machines cannot fill all
	// lines at once. It is off because the first weights are then exact. Turn it on if a founding is too dear. See journal/full-size.md.
	BelieveFounders bool `json:"believe_founders,omitempty"`
	// Turnover is the mean time after which a stream moves to a new circuit. Zero is never.
	Turnover config.Duration `json:"turnover,omitzero"`
	// WarmUp is the time over which each client host opens its warm streams. Zero is a few seconds.
	WarmUp config.Duration `json:"warm_up,omitzero"`
	// Allow lists the host:port destinations that exits may reach besides the inboxes.
	Allow []string `json:"allow,omitempty"`
	// Crowd, if set, gives the traffic in place of streams.csv and sends.csv.
	Crowd *generate.Params `json:"crowd,omitempty"`
	// Phases are the parts of the run that the report sums up apart, in order. Without any there is one.
	Phases []Phase `json:"phases,omitempty"`

	Machines  int     `json:"machines"`
	Cores     []int   `json:"-"`         // each machine's, for placing; nil if they are alike
	AloneMbit float64 `json:"-"`         // for placing: relays this fast get a machine each
	Placement []int   `json:"placement"` // each host's machine
}

// Stair begins the name of each phase in which the load has risen by a step.
const Stair = "stair "

// These name the phase of an outage, the ten seconds after it or a surge, and the time after those.
const Outage, Recovery, Recovered = "outage", "recovery", "recovered"

// Phase lasts until the next one, or the last send.
type Phase struct {
	Name string          `json:"name"`
	From config.Duration `json:"from"`
}

// Plan is a scenario and its settings.
type Plan struct {
	Settings
	*scenario.Scenario
}

// New places a scenario's hosts on the settings' machines.
func New(s *scenario.Scenario, settings Settings) (*Plan, error) {
	p := &Plan{settings, s}
	p.Version = version
	if p.Machines < 1 || p.Machines > MaxMachines {
		return nil, fmt.Errorf("a plan spans 1 to %d machines, not %d", MaxMachines, p.Machines)
	}
	p.Settings.Duration = config.Duration(s.Duration())
	if p.Crowd != nil {
		p.Settings.Duration = config.Duration(p.Crowd.Duration)
	}
	slices.SortStableFunc(p.Faults, byTime)
	placement, err := p.place()
	if err != nil {
		return nil, err
	}
	p.Placement = placement
	return p, p.check()
}

// Length is the time from zero to the last send.
func (p *Plan) Length() time.Duration { return time.Duration(p.Settings.Duration) }

// Step is the width of one step of a report's timeline.
func (p *Plan) Step() time.Duration {
	const steps, narrowest, widest = 24, 2 * time.Second, 5 * time.Second
	return min(max((p.Length()/steps+time.Second).Truncate(time.Second), narrowest), widest)
}

// PhaseAt returns the place in Phases of the last one that has begun at a time, or 0.
func (p *Plan) PhaseAt(at time.Duration) int {
	phase := len(p.Phases) - 1
	for phase > 0 && at < time.Duration(p.Phases[phase].From) {
		phase--
	}
	return max(phase, 0)
}

// PhaseStart returns the start of the phase that PhaseAt names.
func (p *Plan) PhaseStart(at time.Duration) time.Duration {
	if len(p.Phases) == 0 {
		return 0
	}
	return time.Duration(p.Phases[p.PhaseAt(at)].From)
}

// Traffic returns the streams of one client host.
func (p *Plan) Traffic(client int) []messages.Stream {
	if p.Crowd != nil {
		return messages.Schedule(generate.Share(p.Scenario, *p.Crowd, client), client)
	}
	return messages.Schedule(p.Scenario, client)
}

func (p *Plan) check() error {
	authorities := len(p.OfKind(scenario.Authority))
	switch {
	case p.Version != version:
		return fmt.Errorf("this program reads plans of version %d, not %d", version, p.Version)
	case authorities < 1 || authorities > consensus.MaxAuthorities:
		return fmt.Errorf("a network needs 1 to %d authorities, not %d", consensus.MaxAuthorities, authorities)
	case len(p.OfKind(scenario.Relay)) < 3 || p.BottleneckMbit() == 0:
		return errors.New("a network needs three relays or more, with an entry and an exit among them")
	case len(p.OfKind(scenario.Destination)) == 0:
		return errors.New("a network needs a destination")
	case len(p.Peers()) > 0 != (len(p.OfKind(scenario.Service)) > 0):
		return errors.New("destinations with zones need a service, and a service needs them")
	case len(p.Hosts) > maxHosts:
		return fmt.Errorf("a network has at most %d hosts", maxHosts)
	case p.BundleTCP && !p.Bundles:
		return errors.New("TCP can be bundled only in a plan with bundles")
	case p.Lanes < 0:
		return errors.New("the number of lanes cannot be negative")
	case time.Duration(p.Epoch) < time.Second:
		return errors.New("an epoch lasts a second or more")
	case len(p.Placement) != len(p.Hosts) || slices.Min(p.Placement) < 0 || slices.Max(p.Placement) >= p.Machines:
		return fmt.Errorf("the placement must put each of the %d hosts on one of the %d machines", len(p.Hosts), p.Machines)
	}
	machineOf := map[string]int{}
	for _, t := range p.Trunks {
		if machine, seen := machineOf[t.Name]; seen && machine != p.Placement[t.Host] {
			return fmt.Errorf("the placement must put the hosts of trunk %q on one machine", t.Name)
		}
		machineOf[t.Name] = p.Placement[t.Host]
	}
	return nil
}

// Write stores the plan in dir.
func (p *Plan) Write(dir string) error {
	text, err := json.Marshal(p.Settings)
	if err != nil {
		return err
	}
	if err := p.Scenario.Write(dir); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, planFile), append(text, '\n'), 0o644)
}

// Read loads the plan in dir.
func Read(dir string) (*Plan, error) {
	path := filepath.Join(dir, planFile)
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	p := &Plan{}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p.Settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	read := scenario.Read
	if p.Crowd != nil {
		read = scenario.ReadNetwork
	}
	if p.Scenario, err = read(dir, scenario.TestnetActions...); err != nil {
		return nil, err
	}
	if err := p.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// Fingerprint tells one plan's records from another's.
func (p *Plan) Fingerprint() string {
	digest := sha256.New()
	_ = json.NewEncoder(digest).Encode([]any{p.Settings, p.Hosts, p.Delays, len(p.Faults), len(p.Sends)}) // plain data
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}
