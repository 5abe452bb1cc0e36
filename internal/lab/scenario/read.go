package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"lanternpost/internal/base/table"
)

const (
	minMbit, maxMbit = 0.001, 1e6
	maxMessageBytes  = 1 << 30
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
	for _, action := range append([]Action{Kill, Restart, Pause, Resume, Cut, Heal, Cap}, moreActions...) {
		p.actions = append(p.actions, string(action))
	}
	return p
}

func (p *parser) readNetwork(dir string) error {
	for _, file := range []struct {
		name  string
		parse func(*table.Row)
	}{{"hosts.csv", p.host}, {"delays.csv", p.delay}, {"faults.csv", p.fault}} {
		if err := table.Read(filepath.Join(dir, file.name), file.parse); err != nil {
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
		Kind:        Kind(r.OneOf("kind", "authority", "relay", "client", "destination")),
		Mbit:        r.Number("mbit", minMbit, maxMbit),
		Region:      r.Folded("region"),
		LossPercent: r.Number("loss_percent", 0, 100),
		Entry:       r.Yes("entry"),
		Exit:        r.Yes("exit"),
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
	if s.At < p.Duration() {
		r.Failf("sends are not sorted by time")
	}
	p.Sends = append(p.Sends, s)
}

func (p *parser) fault(r *table.Row) {
	f := Fault{
		At:     millis(r, "at_ms"),
		Action: Action(r.OneOf("action", p.actions...)),
		Host:   lookup(r, "host", p.hosts),
	}
	switch f.Action {
	case Cap:
		f.Value = r.Number("value", minMbit, maxMbit)
	case Loss, Reorder:
		f.Value = r.Number("value", 0, 100)
	}
	p.Faults = append(p.Faults, f)
}
