package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"lanternpost/lab/table"
)

const (
	minMbit         = 0.001
	maxMessageBytes = 1 << 30
)

// Host names become folder names.
var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

// Read loads and checks the scenario in dir. It accepts only the faults that any
// system can be given from outside, and those in moreActions.
func Read(dir string, moreActions ...Action) (*Scenario, error) {
	p := newParser(moreActions)
	if err := p.readNetwork(dir); err != nil {
		return nil, err
	}
	if err := table.Read(filepath.Join(dir, "streams.csv"), p.stream); err != nil {
		return nil, err
	}
	if err := table.Read(filepath.Join(dir, "sends.csv"), p.send); err != nil {
		return nil, err
	}
	if len(p.Sends) == 0 {
		return nil, errors.New("sends.csv has no rows")
	}
	return &p.Scenario, nil
}

// ReadNetwork is Read without the streams and the sends.
func ReadNetwork(dir string, moreActions ...Action) (*Scenario, error) {
	p := newParser(moreActions)
	if err := p.readNetwork(dir); err != nil {
		return nil, err
	}
	return &p.Scenario, nil
}

type parser struct {
	Scenario
	hosts, streams map[string]int
	actions        []string
}

func newParser(moreActions []Action) *parser {
	p := &parser{hosts: map[string]int{}, streams: map[string]int{}}
	for _, action := range append([]Action{Kill, Restart, Pause, Resume, Cut, Heal, Cap, Narrow}, moreActions...) {
		p.actions = append(p.actions, string(action))
	}
	return p
}

func (p *parser) readNetwork(dir string) error {
	for _, file := range []struct {
		name     string
		parse    func(*table.Row)
		optional bool
	}{{"hosts.csv", p.host, false}, {"delays.csv", p.delay, false}, {"trunks.csv", p.trunk, true}, {"faults.csv", p.fault, false}} {
		err := table.Read(filepath.Join(dir, file.name), file.parse)
		if err != nil && (!file.optional || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	regions := p.Regions()
	for _, a := range regions {
		for _, b := range regions {
			if _, ok := p.OneWay(a, b); !ok {
				return fmt.Errorf("delays.csv lacks the pair %s, %s", a, b)
			}
		}
	}
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return nil
}

func parseHost(r *table.Row) Host {
	h := Host{
		Name:        r.Text("name"),
		Kind:        Kind(r.OneOf("kind", "authority", "relay", "client", "destination", "service")),
		Mbit:        r.Number("mbit", minMbit, MaxMbit),
		Region:      r.Folded("region"),
		LossPercent: r.Number("loss_percent", 0, 100),
		Entry:       r.Yes("entry"),
		Exit:        r.Yes("exit"),
	}
	if given(r, "zone") {
		if h.Zone = r.Folded("zone"); h.Kind != Destination {
			r.Failf("only a destination has a zone")
		}
	}
	if !hostName.MatchString(h.Name) {
		r.Failf("host name %q must match %s", h.Name, hostName)
	}
	return h
}

func (p *parser) host(r *table.Row) {
	define(r, "name", p.hosts)
	p.Hosts = append(p.Hosts, parseHost(r))
}

func (p *parser) delay(r *table.Row) {
	from, to := r.Folded("from"), r.Folded("to")
	if _, listed := p.OneWay(from, to); listed || from == "" || to == "" {
		r.Failf("the pair %q, %q lacks a region or is listed twice", from, to)
	}
	p.Delays = append(p.Delays, Delay{from, to, millis(r, "one_way_ms")})
}

func (p *parser) stream(r *table.Row) {
	s := Stream{
		Name:        define(r, "stream", p.streams),
		User:        r.Folded("user"),
		Client:      lookup(r, "client", p.hosts),
		Destination: lookup(r, "destination", p.hosts),
		OpensAt:     millis(r, "opens_at_ms"),
	}
	if len(p.Hosts) > 0 && (p.Hosts[s.Client].Kind != Client || p.Hosts[s.Destination].Kind != Destination) {
		r.Failf("a stream must run from a client to a destination")
	}
	if len(s.User) == 0 || len(s.User) > 255 {
		r.Failf("a user's name must have 1 to 255 bytes")
	}
	p.Streams = append(p.Streams, s)
}

func (p *parser) send(r *table.Row) {
	s := Send{
		At:         millis(r, "at_ms"),
		Stream:     lookup(r, "stream", p.streams),
		Bytes:      int(r.Number("bytes", 0, maxMessageBytes)),
		ReplyBytes: int(r.Number("reply_bytes", 0, maxMessageBytes)),
	}
	if given(r, "reply_after_ms") {
		s.ReplyAfter = millis(r, "reply_after_ms")
	}
	if s.At < p.Duration() {
		r.Failf("sends are not sorted by time")
	}
	p.Sends = append(p.Sends, s)
}

func (p *parser) trunk(r *table.Row) {
	t := Trunk{Name: r.Folded("trunk"), Host: lookup(r, "host", p.hosts), Buffer: millis(r, "buffer_ms")}
	if given(r, "mbit") {
		t.Mbit = r.Number("mbit", minMbit, MaxMbit)
	}
	if _, listed := p.TrunkOf(t.Host); listed || t.Name == "" {
		r.Failf("host %q is listed twice, or its trunk has no name", r.Text("host"))
	}
	if i := slices.IndexFunc(p.Trunks, func(other Trunk) bool { return other.Name == t.Name }); i >= 0 {
		t.Buffer, t.Mbit = p.Trunks[i].Buffer, p.Trunks[i].Mbit // a trunk's first row sets them
	}
	p.Trunks = append(p.Trunks, t)
}

func (p *parser) fault(r *table.Row) {
	f := Fault{
		At:     millis(r, "at_ms"),
		Action: Action(r.OneOf("action", p.actions...)),
		Host:   lookup(r, "host", p.hosts),
	}
	switch f.Action {
	case Cap, Narrow:
		f.Value = r.Number("value", minMbit, MaxMbit)
	case Loss, Reorder:
		f.Value = r.Number("value", 0, 100)
	}
	if _, found := p.TrunkOf(f.Host); f.Action == Narrow && !found {
		r.Failf("host %q is behind no trunk in trunks.csv", r.Text("host"))
	}
	if f.Action == Join && len(p.Hosts) > 0 && p.Hosts[f.Host].Kind != Relay {
		r.Failf("only a relay can join, and %q is none", r.Text("host"))
	}
	p.Faults = append(p.Faults, f)
}
