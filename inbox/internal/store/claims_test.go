package store

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestOnlyReportersClaimsPassTheLimitsAndOnlySoFar(t *testing.T) {
	full, overQuota := roomy, roomy
	full.Capacity, overQuota.Quota = 1000, 1000
	for want, limits := range map[error]Limits{message.ErrFull: full, message.ErrQuota: overQuota} {
		p, other := start(t, newMemory(), limits), message.StreamID{1}
		post := func(stream message.StreamID, key string) error {
			testkit.Must(0, p.Keep(t.Context(), stream))
			_, err := p.Reply(t.Context(), Draft{Stream: stream, Key: key, Body: make([]byte, 10<<10)})
			return err
		}
		if note, reply := post(NotesStream, "take"), post(other, ClaimKey); !errors.Is(note, want) || !errors.Is(reply, want) {
			t.Errorf("a note got %v and a reply %v, want %v", note, reply, want)
		}
		claims := 0
		for claims < 100 && post(NotesStream, fmt.Sprint(ClaimKey, claims)) == nil {
			claims++
		}
		if claims < 45 || claims > claimsRoom/(10<<10) {
			t.Errorf("%d claims of 10 KiB have passed %v", claims, want)
		}
	}
}
