package main

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
	"lanternpost/lab/replay"
	"lanternpost/lanterntest"
)

var gridName = flag.String("lines", "", "the lines of BenchmarkWaysIn: fixed, a seed to draw them from, or lines as bench/replay prints them, with commas between")

// childLine names the line of a command that the benchmark starts.
const childLine = "LANTERNPOST_TEST_LINE"

// grid returns the steady home lines that -lines names. Without it, only the relays limit a transfer, and there is no distance.
func grid() (lines []replay.Line) {
	switch seed, notSeed := strconv.ParseUint(*gridName, 10, 64); {
	case *gridName == "":
		return []replay.Line{{Way: "up"}, {Way: "down"}}
	case *gridName == "fixed":
		lines = replay.FixedLines()
	case notSeed == nil:
		lines = replay.DrawLines(seed)
	default:
		for text := range strings.SplitSeq(*gridName, ",") {
			lines = append(lines, testkit.Must(replay.ParseLine(text)))
		}
	}
	return slices.DeleteFunc(lines, func(l replay.Line) bool { return l.Layout != "home" || l.Then.Mbit > 0 })
}

func putBehind(line replay.Line, hooks *rig.Hooks) {
	link := netem.NewLink(netem.Settings{Mbit: line.Mbit, LossPercent: line.LossPercent},
		netem.Geography{Delay: func(netip.AddrPort) time.Duration { return line.RoundTrip / 2 }})
	link.Up.SetBuffer(line.Buffer)
	link.Down.SetBuffer(line.Buffer)
	hooks.WrapSocket, hooks.NoTunnel = link.WrapSocket, true
}

// takeChildLine puts this process's client behind the line that its parent has named, if any.
func takeChildLine() {
	if line, err := replay.ParseLine(os.Getenv(childLine)); err == nil {
		of := rig.Of
		rig.Of = func(cfg any) *rig.Hooks { putBehind(line, of(cfg)); return of(cfg) }
	}
}

// BenchmarkWaysIn times small and large loads, from nothing until all is saved, through each way into the
// network and on each line of a grid. The library and the proxy are running already. A command starts each time.
func BenchmarkWaysIn(b *testing.B) {
	if len(grid()) == 0 {
		b.Fatal("-lines names no steady home line")
	}
	for _, line := range grid() {
		name, options, large := line.Way, lanterntest.Options{Epoch: 20 * time.Second}, 50_000_000
		if line.Mbit > 0 {
			name, options.Mbit, large = line.String(), max(60, int(4*line.Mbit)), int(10*line.Mbit*1e6/8)
		}
		b.Run(name, func(b *testing.B) {
			network := testkit.Must(lanterntest.Start(b.Context(), options))
			b.Cleanup(func() { _ = network.Close() })
			for _, way := range waysIn {
				b.Run(way.name, func(b *testing.B) {
					prepare := way.start(newTrial(b, network, line))
					timeLoad(b, "message", line, load{pieces: 1, size: 200, isText: true}, prepare)
					timeLoad(b, "100x20kB", line, load{pieces: 100, size: 20_000}, prepare)
					timeLoad(b, "2MB", line, load{pieces: 1, size: 2_000_000}, prepare)
					timeLoad(b, "large", line, load{pieces: 1, size: large}, prepare)
				})
			}
		})
	}
}

func timeLoad(b *testing.B, name string, line replay.Line, l load, prepare preparation) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			l.draw(b.TempDir())
			move, arrived := prepare(l)
			b.StartTimer()
			err := move()
			b.StopTimer()
			if err != nil || !slices.EqualFunc(arrived(), l.contents, slices.Equal) {
				b.Fatalf("the load has not arrived whole: %v", err)
			}
			testkit.Must(0, os.RemoveAll(l.dir))
			b.StartTimer()
		}
		seconds := b.Elapsed().Seconds() / float64(b.N)
		b.ReportMetric(0, "ns/op")
		if b.ReportMetric(seconds, "s/op"); line.Mbit > 0 && !l.isText {
			b.ReportMetric(float64(8*l.pieces*l.size)/seconds/(line.Mbit*1e6), "share")
		}
	})
}

// load is a text, or some files of one size.
type load struct {
	pieces, size int
	isText       bool

	dir      string
	contents [][]byte
	paths    []string
}

func (l *load) draw(dir string) {
	l.dir, l.contents, l.paths = dir, nil, nil
	for i := range l.pieces {
		l.contents, l.paths = append(l.contents, testkit.Random(l.size)), append(l.paths, fmt.Sprintf("%s/file%03d", dir, i))
		testkit.Must(0, os.WriteFile(l.paths[i], l.contents[i], 0o600))
	}
}

// client returns one that has the consensus.
func (t *trial) client() *lanternpost.Client {
	cfg := t.network.Config
	if t.line.Mbit > 0 {
		putBehind(t.line, rig.Of(&cfg))
	}
	client := testkit.Must(lanternpost.New(cfg))
	t.Cleanup(func() { _ = client.Close() })
	testkit.Must(0, client.WaitDirectory(t.Context()))
	return client
}
