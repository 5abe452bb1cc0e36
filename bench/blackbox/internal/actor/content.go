// Package actor plays the network's users and services through its public
// interfaces, and records what each sends and gets. It judges nothing.
package actor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/lab/traffic"
)

// noise returns the endless bytes that belong to a label.
func noise(label ...any) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, label...)))
}

func logNormal(rng *rand.Rand, median float64) uint64 {
	return uint64(median * math.Exp(min(rng.NormFloat64(), 3)))
}

// pause waits for an exponential time, and reports whether ctx outlasted it.
func pause(ctx context.Context, mean time.Duration) bool {
	return traffic.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(mean)))
}
