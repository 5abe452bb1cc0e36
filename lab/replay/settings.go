package replay

import (
	"errors"
	"strconv"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

// A setting alters one place, and returns how to put back what it found.
type setting func(*world, place) (undo func())

type settingParser func(value string) (setting, error)

var lineSettings = map[string]settingParser{
	"mbit":    onLines(parseRate, func(c *netem.Conditions) *float64 { return &c.Mbit }),
	"buffer":  onLines(parseSpan, func(c *netem.Conditions) *time.Duration { return &c.Buffer }),
	"policer": onLines(parseSize, func(c *netem.Conditions) *int { return &c.Policer }),
	"loss":    onLines(parsePercent, func(c *netem.Conditions) *float64 { return &c.LossPercent }),
	"burst":   onLines(parseSpan, func(c *netem.Conditions) *time.Duration { return &c.LossBurst }),
	"delay":   onLines(parseSpan, func(c *netem.Conditions) *time.Duration { return &c.Delay }),
	"jitter":  onLines(parseSpan, func(c *netem.Conditions) *time.Duration { return &c.Jitter }),
	"reorder": onLines(parsePercent, func(c *netem.Conditions) *float64 { return &c.ReorderPercent }),
	"mtu":     onLines(parseCount, func(c *netem.Conditions) *int { return &c.MTU }),
	"cut":     onLines(parseFlag, func(c *netem.Conditions) *bool { return &c.Cut }),
}

var machineSettings = map[string]settingParser{
	"cpu":     onMachine(parseSpan, func(m *memnet.Machine) *time.Duration { return &m.PacketCost }),
	"sockbuf": onMachine(parseCount, func(m *memnet.Machine) *int { return &m.SocketBuffer }),
	"memory": onHost(parseSize, func(h *host, bytes int) func() {
		old := h.memory.Swap(int64(bytes))
		return func() { h.memory.Store(old) }
	}),
	"clock": onHost(time.ParseDuration, func(h *host, step time.Duration) func() {
		h.stepClock(step)
		return func() { h.stepClock(-step) }
	}),
	"kill": onHost(parseFlag, func(h *host, _ bool) func() {
		h.kill()
		return h.start
	}),
	"drill": onHost(parseSpan, (*host).callDrill),
	"drain": onHost(parseFlag, func(h *host, _ bool) func() { return h.drain() }),
	"rebind": onHost(parseFlag, func(h *host, _ bool) func() {
		h.rebind()
		return h.rebind
	}),
	"pause": onHost(parseFlag, func(h *host, _ bool) func() {
		h.setPaused(true)
		return func() { h.setPaused(false) }
	}),
}

// swap sets one field of what change guards.
func swap[S, T any](change func(func(*S)), field func(*S) *T, value T) (undo func()) {
	exchange := func() { change(func(s *S) { *field(s), value = value, *field(s) }) }
	exchange()
	return exchange
}

func onLines[T any](parse func(string) (T, error), field func(*netem.Conditions) *T) settingParser {
	return func(text string) (setting, error) {
		value, err := parse(text)
		return func(w *world, p place) func() {
			var undos []func()
			for _, line := range p.lines(w) {
				undos = append(undos, swap(line.Change, field, value))
			}
			return func() {
				for _, undo := range undos {
					undo()
				}
			}
		}, err
	}
}

func onMachine[T any](parse func(string) (T, error), field func(*memnet.Machine) *T) settingParser {
	return onHost(parse, func(h *host, value T) func() { return swap(h.machine.Change, field, value) })
}

func onHost[T any](parse func(string) (T, error), set func(*host, T) (undo func())) settingParser {
	return func(text string) (setting, error) {
		value, err := parse(text)
		return func(w *world, p place) func() { return set(w.hosts[p.host], value) }, err
	}
}

func demand[T any](value T, ok bool, want string) (T, error) {
	if !ok {
		return value, errors.New("want " + want)
	}
	return value, nil
}

func parseRate(text string) (float64, error) {
	mbit, err := strconv.ParseFloat(text, 64)
	return demand(mbit, err == nil && mbit >= 0.001 && mbit <= 1e6, "a rate in Mbit/s, from 0.001 to 1000000")
}

func parsePercent(text string) (float64, error) {
	percent, err := strconv.ParseFloat(text, 64)
	return demand(percent, err == nil && percent >= 0 && percent <= 100, "a number from 0 to 100")
}

func parseSpan(text string) (time.Duration, error) {
	span, err := time.ParseDuration(text)
	return demand(span, err == nil && span >= 0, "a duration, such as 20ms")
}

func parseCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	return demand(count, err == nil && count > 0, "a whole number above 0")
}

func parseSize(text string) (int, error) {
	var size config.Size
	err := size.UnmarshalText([]byte(text))
	return demand(int(size), err == nil && size > 0, "a size, such as 32KiB")
}

func parseFlag(text string) (bool, error) { return demand(true, text == "", "no value") }
