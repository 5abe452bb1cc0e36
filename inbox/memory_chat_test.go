package inbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

func TestNoMessageWaitsForTheMemoryOfLargerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pools := newTransit(budget{transit: 8 << 20})
		gets := func(size int, whole bool) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := pools.borrow(ctx, size, whole)
			return err == nil
		}
		for gets(smallFrame+1, false) {
			continue
		}
		if !gets(smallFrame+1, true) || !gets(message.ChunkSize, true) {
			t.Error("a long message waited for the uploads' memory")
		}
		for gets(smallFrame+1, true) {
			continue
		}
		if !gets(smallFrame, true) {
			t.Error("a short message waited for the long ones' memory")
		}
	})
}
