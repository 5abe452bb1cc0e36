//go:build knownbugs

package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
)

type stalledReclaim struct{ *memory }

func (stalledReclaim) Reclaim(context.Context) error {
	time.Sleep(30 * time.Second)
	return nil
}

func TestKnownBugSlowDiskErasesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startOn(t, []kv.DB{stalledReclaim{newMemory()}, newMemory()}, roomy)
		p.say(sourceIn(0, 0), "secret")
		p.readAll(true)
		began := time.Now()
		if p.pass(0); time.Since(began) > 10*time.Second {
			t.Errorf("one shard's erasing put off the other's next sweep for %v", time.Since(began))
		}
	})
}
