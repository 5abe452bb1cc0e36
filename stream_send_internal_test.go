package lanternpost

import (
	"encoding/binary"
	"testing"

	"lanternpost/internal/message"
)

func TestAStreamKeepsFewNamesAndCallsNoneOfTheOthersNew(t *testing.T) {
	var (
		tried       triedNames
		first, name message.Salt
	)
	for i := range uint32(maxTriedNames + 2) {
		if binary.BigEndian.PutUint32(name[:], i); i <= maxTriedNames && tried.has(name) {
			t.Fatalf("name %d is not new", i)
		}
		tried.add(name)
	}
	if len(tried.names) > maxTriedNames || !tried.has(first) || !tried.has(name) {
		t.Errorf("it keeps %d names, and has the first: %t, and the last: %t", len(tried.names), tried.has(first), tried.has(name))
	}
}
