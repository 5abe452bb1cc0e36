//go:build knownbugs

package circuittest

import (
	"testing"
	"time"
)

func TestKnownBugCloseLosesLastBytes(t *testing.T) {
	t.Run("it pauses", func(t *testing.T) { slowReader{pause: 20 * time.Minute}.getsAllBeforeClose(t, 9_000_000) })
	t.Run("it answers much", func(t *testing.T) { slowReader{gap: time.Second, answer: 8 << 20}.getsAllBeforeClose(t, 100_000) })
}
