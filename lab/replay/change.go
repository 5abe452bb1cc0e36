package replay

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

// ChangeSyntax describes the text of a change.
const ChangeSyntax = `[FROM[-TO[/EVERY]]] TARGET[,TARGET...][/up|/down] SETTING...
A change without a time holds from before the start. One with an end is undone then, and
repeats with EVERY. A target is a pattern for the names of hosts or trunks, as in relay[0-3];
* alone is every host.
Lines:    mbit=2.5 buffer=2s policer=32KiB loss=1 (percent) burst=200ms (of each loss)
          delay=150ms (each way) jitter=20ms reorder=5 (percent) mtu=1280 cut
Machines: cpu=50us (a packet) sockbuf=200 (packets) memory=32MiB (from its next start)
          clock=-10m kill pause drain (a relay leaves in order) rebind (a client's port changes)
Others:   tcp=4 (CUBIC flows through the line, each way) trunk=NAME (puts hosts behind one)
          drill=1s (an authority calls one, to start 3 s later)`

// change is a parsed change.
type change struct {
	text            string
	timed           bool
	from, to, every time.Duration
	places          []place
	settings        []setting
}

// place is a host's link, or the trunk that it is behind.
type place struct {
	host     int
	trunk    bool
	up, down bool
}

func (p place) lines(w *world) (lines []*netem.Line) {
	duplex := &w.topology.Link(p.host).Duplex
	if p.trunk {
		duplex = w.topology.Trunk(p.host)
	}
	if p.up {
		lines = append(lines, duplex.Up)
	}
	if p.down {
		lines = append(lines, duplex.Down)
	}
	return lines
}

var timing = regexp.MustCompile(`^(\d[^-/]*)(?:-([^/]+)(?:/(.+))?)?$`)

// parseChange adds to s the trunks and hosts that the change needs.
func parseChange(text string, s *scenario.Scenario) (c change, err error) {
	c.text = text
	if err = c.parse(strings.Fields(text), s); err != nil {
		return c, fmt.Errorf("change %q: %w", text, err)
	}
	return c, nil
}

func (c *change) parse(fields []string, s *scenario.Scenario) (err error) {
	if len(fields) > 0 && timing.MatchString(fields[0]) {
		if err := c.parseTiming(timing.FindStringSubmatch(fields[0])[1:]); err != nil {
			return err
		}
		fields = fields[1:]
	}
	if len(fields) < 2 {
		return errors.New("want a target and a setting")
	}
	if c.places, err = findPlaces(fields[0], s); err != nil {
		return err
	}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		if err := c.addSetting(key, value, s); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}

func (c *change) parseTiming(parts []string) (err error) {
	c.timed = true
	for i, field := range []*time.Duration{&c.from, &c.to, &c.every} {
		if parts[i] == "" {
			break
		}
		if *field, err = time.ParseDuration(parts[i]); err != nil {
			return err
		}
	}
	if parts[1] != "" && c.to <= c.from || parts[2] != "" && c.every <= c.to-c.from {
		return errors.New("it must end after it begins, and before it repeats")
	}
	return nil
}

func (c *change) addSetting(key, value string, s *scenario.Scenario) error {
	switch key {
	case "trunk":
		return c.joinTrunk(value, s)
	case "tcp":
		return c.addCompetitors(value, s)
	}
	parse := lineSettings[key]
	if parse == nil && !slices.ContainsFunc(c.places, func(p place) bool { return p.trunk }) {
		parse = machineSettings[key]
	}
	if parse == nil {
		return errors.New("the target has no such setting")
	}
	parsed, err := parse(value)
	c.settings = append(c.settings, parsed)
	return err
}

func (c *change) joinTrunk(name string, s *scenario.Scenario) error {
	for _, p := range c.places {
		if _, behind := s.TrunkOf(p.host); behind || c.timed || name == "" {
			return errors.New("a host joins one named trunk, before the start")
		}
		s.Trunks = append(s.Trunks, scenario.Trunk{Name: name, Host: p.host, Buffer: 100 * time.Millisecond})
	}
	return nil
}

func findPlaces(target string, s *scenario.Scenario) (places []place, err error) {
	patterns, way, _ := strings.Cut(target, "/")
	if way != "" && way != "up" && way != "down" {
		return nil, fmt.Errorf("%q is neither up nor down", way)
	}
	found := map[string]bool{}
	for pattern := range strings.SplitSeq(patterns, ",") {
		matched := false
		offer := func(name string, host int, trunk bool) {
			if match, _ := path.Match(pattern, name); match {
				if !found[name] {
					places = append(places, place{host, trunk, way != "down", way != "up"})
				}
				matched, found[name] = true, true
			}
		}
		for i, h := range s.Hosts {
			if h.Kind != competitor {
				offer(h.Name, i, false)
			}
		}
		for _, t := range s.Trunks {
			if pattern != "*" {
				offer(t.Name, t.Host, true)
			}
		}
		if !matched {
			return nil, fmt.Errorf("no host or trunk matches %q", pattern)
		}
	}
	return places, nil
}

// apply makes the change, and returns how to undo it.
func (c *change) apply(w *world) (undo func()) {
	var undos []func()
	for _, p := range c.places {
		w.hosts[p.host].logger.Info("begins", "change", c.text)
		for _, set := range c.settings {
			undos = append(undos, set(w, p))
		}
	}
	return func() {
		w.hosts[c.places[0].host].logger.Info("ends", "change", c.text)
		for _, undo := range slices.Backward(undos) {
			undo()
		}
	}
}

func (c *change) play(w *world) {
	for offset := time.Duration(0); w.sleepUntil(c.from + offset); offset += c.every {
		undo := c.apply(w)
		if c.to == 0 || !w.sleepUntil(c.to+offset) {
			return
		}
		undo()
		if c.every == 0 {
			return
		}
	}
}
