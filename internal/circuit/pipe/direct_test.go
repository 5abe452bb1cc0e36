package pipe

import (
	"testing"

	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/link"
)

func TestADirectStreamWaitsForNoTurn(t *testing.T) {
	const cells = 60
	e := link.NewEndpoint(link.Config{Memory: 64 << 20})
	d := NewDirect(e, &flow.Memory{Cells: &e.Cells, Rationing: flow.Rationing{On: true}}, nil, 1, func() {})
	d.Stream.Write(1, make([]byte, cells*flow.MaxSegment))
	for d.Stream.Next(1, true) != nil {
		continue
	}
	if sent := d.Stream.InFlight(); sent < 32 {
		t.Errorf("%d cells have left", sent)
	}
}
