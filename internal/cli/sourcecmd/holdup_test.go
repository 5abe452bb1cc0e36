package sourcecmd

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost"
)

func TestAHoldupThatComesAndGoesIsToldOnce(t *testing.T) {
	var said strings.Builder
	h := holdups{to: &said, saidAt: map[lanternpost.Awaited]time.Time{}}
	for _, awaits := range slices.Repeat([]lanternpost.Awaited{lanternpost.AwaitsRoom, lanternpost.AwaitsNothing, lanternpost.AwaitsReceipt}, 5) {
		h.tell(lanternpost.Holdup{Awaits: awaits})
	}
	if strings.Count(said.String(), "\n") != 2 {
		t.Errorf("it said %s", &said)
	}
}
