package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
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
	if err := readTable(filepath.Join(dir, "streams.csv"), p.stream); err != nil {
		return nil, err
	}
	if err := readTable(filepath.Join(dir, "sends.csv"), p.send); err != nil {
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
		parse func(*row)
	}{{"hosts.csv", p.host}, {"delays.csv", p.delay}, {"faults.csv", p.fault}} {
		if err := readTable(filepath.Join(dir, file.name), file.parse); err != nil {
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

func parseHost(r *row) Host {
	h := Host{
		Name:        r.text("name"),
		Kind:        Kind(r.oneOf("kind", "authority", "relay", "client", "destination")),
		Mbit:        r.number("mbit", minMbit, maxMbit),
		Region:      r.folded("region"),
		LossPercent: r.number("loss_percent", 0, 100),
		Entry:       r.yes("entry"),
		Exit:        r.yes("exit"),
	}
	if !hostName.MatchString(h.Name) {
		r.failf("host name %q must match %s", h.Name, hostName)
	}
	return h
}

func (p *parser) host(r *row) {
	r.define("name", p.hosts)
	p.Hosts = append(p.Hosts, parseHost(r))
}

func (p *parser) delay(r *row) {
	p.Delays = append(p.Delays, Delay{r.folded("from"), r.folded("to"), r.millis("one_way_ms")})
}

func (p *parser) stream(r *row) {
	s := Stream{
		Name:        r.define("stream", p.streams),
		User:        r.folded("user"),
		Client:      r.lookup("client", p.hosts),
		Destination: r.lookup("destination", p.hosts),
		OpensAt:     r.millis("opens_at_ms"),
	}
	if r.err == nil && (p.Hosts[s.Client].Kind != Client || p.Hosts[s.Destination].Kind != Destination) {
		r.failf("a stream must run from a client to a destination")
	}
	if len(s.User) == 0 || len(s.User) > 255 {
		r.failf("a user's name must have 1 to 255 bytes")
	}
	p.Streams = append(p.Streams, s)
}

func (p *parser) send(r *row) {
	s := Send{
		At:         r.millis("at_ms"),
		Stream:     r.lookup("stream", p.streams),
		Bytes:      int(r.number("bytes", 0, maxMessageBytes)),
		ReplyBytes: int(r.number("reply_bytes", 0, maxMessageBytes)),
	}
	if s.At < p.Duration() {
		r.failf("sends are not sorted by time")
	}
	p.Sends = append(p.Sends, s)
}

func (p *parser) fault(r *row) {
	f := Fault{
		At:     r.millis("at_ms"),
		Action: Action(r.oneOf("action", p.actions...)),
		Host:   r.lookup("host", p.hosts),
	}
	switch f.Action {
	case Cap:
		f.Value = r.number("value", minMbit, maxMbit)
	case Loss, Reorder:
		f.Value = r.number("value", 0, 100)
	}
	p.Faults = append(p.Faults, f)
}
