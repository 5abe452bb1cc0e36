package replay

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/link"
)

const (
	// A transfer has settleTime to find its rate, after its start and after a change. It is then measured for measuredTime.
	settleTime, measuredTime = 10 * time.Second, 10 * time.Second
	// A path has so many hops, of which each has nearHop of distance if the client's line has the rest.
	pathHops, nearHop = 4, time.Millisecond
	messageBytes      = 64 << 20
)

// Line is the narrowest line on the path of one long transfer.
type Line struct {
	// Way is "up" or "down".
	Way string
	// Layout is "home" if the client's line has all of the round trip, and "far" if the hops share that.
	// With "relays" they share it too, and it is the relays' lines that are narrow.
	Layout string
	Conditions
	// Then, unless it is zero, replaces the conditions of a home line once the transfer has settled.
	Then Conditions
}

// Conditions are a Line's, in both directions.
type Conditions struct {
	Mbit              float64
	RoundTrip, Buffer time.Duration
	LossPercent       float64
}

func (c Conditions) String() string {
	return fmt.Sprintf("%g %v %v %g", c.Mbit, c.RoundTrip, c.Buffer, c.LossPercent)
}

func (l Line) String() string {
	if l.Then.Mbit == 0 {
		return fmt.Sprint(l.Way, " ", l.Layout, " ", l.Conditions)
	}
	return fmt.Sprint(l.Way, " ", l.Layout, " ", l.Conditions, " then ", l.Then)
}

// ParseLine reads what String writes.
func ParseLine(text string) (l Line, err error) {
	fields := strings.Fields(text)
	changes := len(fields) == 11 && fields[1] == "home" && fields[6] == "then"
	if len(fields) != 6 && !changes || !slices.Contains(ways, fields[0]) || !slices.Contains(layouts, fields[1]) {
		return l, fmt.Errorf("%q is not a line: want up|down home|far|relays MBIT ROUND-TRIP BUFFER LOSS, and for home perhaps `then` and four more", text)
	}
	l.Way, l.Layout = fields[0], fields[1]
	if err = l.parse(fields[2:]); changes {
		err = errors.Join(err, l.Then.parse(fields[7:]))
	}
	return l, err
}

func (c *Conditions) parse(fields []string) error {
	var errs [4]error
	c.Mbit, errs[0] = parseRate(fields[0])
	c.RoundTrip, errs[1] = parseSpan(fields[1])
	c.Buffer, errs[2] = parseSpan(fields[2])
	c.LossPercent, errs[3] = parsePercent(fields[3])
	return errors.Join(errs[:]...)
}

var ways, layouts = []string{"up", "down"}, []string{"home", "far", "relays"}

// last returns the conditions that are measured, and from when.
func (l Line) last() (Conditions, time.Duration) {
	if l.Then.Mbit == 0 {
		return l.Conditions, settleTime
	}
	return l.Then, 2 * settleTime
}

// Config returns the run of the line's transfer.
func (l Line) Config(seed uint64) Config {
	widest := max(l.Mbit, l.Then.Mbit)
	_, from := l.last()
	network, narrow := Small{Mbit: max(2*widest, 20), OneWay: l.RoundTrip / (2 * pathHops), Seed: seed}, "client0"
	switch l.Layout {
	case "home":
		network.OneWay = nearHop
	case "relays":
		network.Mbit, narrow = l.Mbit, "entry0,exit0"
	}
	set := func(c Conditions) string {
		delay := max(c.RoundTrip/2-pathHops*network.OneWay, 0)
		return fmt.Sprintf("%s mbit=%g delay=%v buffer=%v loss=%g", narrow, c.Mbit, delay, c.Buffer, c.LossPercent)
	}
	changes := []string{set(l.Conditions)}
	if l.Then.Mbit > 0 {
		changes = append(changes, fmt.Sprint(settleTime, " ", set(l.Then)))
	}
	// Each message is longer than a window, and together they outlast the run.
	message, flows := Flow{Bytes: messageBytes}, 1+int(widest*1e6/8*(from+measuredTime).Seconds())/messageBytes
	if l.Way == "down" {
		message = Flow{Bytes: 100, ReplyBytes: messageBytes}
	}
	s := network.With(message)
	s.Sends = slices.Repeat(s.Sends, flows)
	return Config{Scenario: s, Changes: changes, Patience: time.Hour, Drain: from + measuredTime - time.Second, Seed: seed}
}

// Share is the payload of a transfer, as a part of its line's rate.
type Share struct {
	// Got is for the measured time, and Early for as long before it.
	Got, Early float64
	// Wanted is the goal, and Possible what headers and losses leave.
	Wanted, Possible float64
}

// Met reports whether the transfer reached its goal.
func (s Share) Met() bool { return s.Got >= s.Wanted }

func (s Share) String() string {
	verdict := "met"
	if !s.Met() {
		verdict = "MISSED"
	}
	return fmt.Sprintf("early %.2f  got %.3f  wanted %.2f  possible %.3f  %s", s.Early, s.Got, s.Wanted, s.Possible, verdict)
}

// Judge takes the result of the line's Config.
func (l Line) Judge(r *Result) Share {
	const udpHeaders = 28
	c, from := l.last()
	s := Share{
		Got: r.Between(from, from+measuredTime).CarriedMbit / c.Mbit, Early: r.Between(from-settleTime, from).CarriedMbit / c.Mbit,
		Wanted: 0.85, Possible: float64(flow.MaxSegment) / (link.MaxPacket + udpHeaders) * (1 - c.LossPercent/100),
	}
	if c.LossPercent > 1 {
		s.Wanted = 0.5
	} else if c.LossPercent > 0 {
		s.Wanted = 0.75
	}
	return s
}

// FixedLines returns the corners and the middle of the range that transfers are meant to fill, each way.
func FixedLines() []Line {
	const ms = time.Millisecond
	var lines []Line
	for _, mbit := range []float64{1, 20, 200} {
		for _, trip := range []time.Duration{20 * ms, 340 * ms} {
			for _, c := range []Conditions{{mbit, trip, 20 * ms, 0}, {mbit, trip, time.Second, 0}, {mbit, trip, 100 * ms, 1}, {mbit, trip, 100 * ms, 5}} {
				lines = append(lines, Line{Layout: "home", Conditions: c})
			}
		}
	}
	for _, layout := range layouts {
		lines = append(lines, Line{Layout: layout, Conditions: Conditions{50, 40 * ms, 100 * ms, 0}}, Line{Layout: layout, Conditions: Conditions{50, 300 * ms, 100 * ms, 0}})
	}
	near, far, slow := Conditions{20, 40 * ms, 100 * ms, 0}, Conditions{20, 340 * ms, 100 * ms, 0}, Conditions{2, 40 * ms, 100 * ms, 0}
	for _, pair := range [][2]Conditions{{near, far}, {far, near}, {near, slow}, {slow, near}} {
		lines = append(lines, Line{Layout: "home", Conditions: pair[0], Then: pair[1]})
	}
	return bothWays(lines)
}

// DrawLines returns lines from the same range, for a check on values that nothing was tuned to.
func DrawLines(seed uint64) []Line {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(least, most float64) float64 { return least * math.Pow(most/least, random.Float64()) }
	rate := func() float64 { return math.Round(10*between(1, 200)) / 10 }
	span := func(least, most float64) time.Duration { return time.Duration(between(least, most)) * time.Millisecond }
	lines := make([]Line, 24)
	for i := range lines {
		l := Line{Layout: "home", Conditions: Conditions{Mbit: rate(), RoundTrip: span(20, 340), Buffer: span(20, 1000)}}
		switch i % 8 {
		case 1, 2:
			l.Layout = layouts[i%8]
		case 3:
			l.LossPercent = 1
		case 4:
			l.LossPercent = 5
		case 5:
			l.Then = Conditions{l.Mbit, span(20, 340), l.Buffer, 0}
		case 6:
			l.Then = Conditions{rate(), l.RoundTrip, l.Buffer, 0}
		}
		lines[i] = l
	}
	return bothWays(lines)
}

func bothWays(lines []Line) (both []Line) {
	for _, l := range lines {
		for _, l.Way = range ways {
			both = append(both, l)
		}
	}
	return both
}
