package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// Anyone can claim a loss. The numbers that it skips are remembered, which deleting does not undo.
func TestClaimsOfLossesLeaveRoomForOthersToChat(t *testing.T) {
	limits := roomy
	limits.Capacity = 1 << 20
	p, honest := start(t, newMemory(), limits), newSource(0)
	p.send(honest, []byte("first"))
	for number := 1; number < leastBurst; number++ {
		claim := Batch{Stream: newSource(number).id, First: true, After: message.Position{Number: 5000, Hash: message.Hash{1}}, Messages: []Incoming{{Position: message.Position{Number: 5001}}}}
		testkit.Must(p.Append(t.Context(), claim))
	}
	if status := p.status(); status.Bytes > limits.Capacity {
		t.Errorf("the store counts %d bytes, and its capacity is %d", status.Bytes, limits.Capacity)
	}
	if refusal := p.send(honest, []byte("second")).Refusal; refusal != 0 {
		t.Errorf("a small message was refused: %v", refusal)
	}
}
