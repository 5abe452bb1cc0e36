package main

import (
	"strings"
	"testing"
	"time"

	"lanternpost/bench/internal/relayproc"
)

func TestMain(m *testing.M) {
	relayproc.Serve()
	m.Run()
}

func TestLightLoadComesThroughUnchanged(t *testing.T) {
	var report strings.Builder
	err := run(options{Links: 20, Rate: 2e6, Bandwidth: 1e9, Length: 2 * time.Second, Skew: 1}, &report)
	if err != nil || !strings.Contains(report.String(), " 0 lost") || !strings.Contains(report.String(), "links       20") {
		t.Errorf("%v\n%s", err, &report)
	}
}

func TestAnExitCarriesMessagesBothWays(t *testing.T) {
	for _, size := range []int{600, 50_000} {
		var report strings.Builder
		err := run(options{Exit: true, Links: 4, Circuits: 10, Message: size, Rate: 4e6, Bandwidth: 1e9, Length: time.Second}, &report)
		if err != nil || !strings.Contains(report.String(), " 0 lost") {
			t.Errorf("%v\n%s", err, &report)
		}
	}
}

func TestCheckTellsWrongAndRepeatedCells(t *testing.T) {
	p := &peer{number: 4}
	for _, sender := range []uint32{5, 5, 7} {
		p.check(append(make([]byte, headSize), filling(sender, 0)...))
	}
	if p.arrived != 1 || p.repeated != 1 || p.wrong != 1 {
		t.Errorf("%+v", p.tally)
	}
}
