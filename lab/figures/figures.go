// Package figures computes and prints what the referee's and the testnet's reports
// have in common: waits, goodput, distance floors and link use by capacity band.
package figures

import (
	"math"
	"time"
)

// Mbit is the rate, in Mbit/s, of bytes moved in period.
func Mbit(bytes float64, period time.Duration) float64 { return Ratio(bytes*8/1e6, period.Seconds()) }

// Millis is d in milliseconds.
func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// Ratio is a/b, or 0 where there is nothing to divide by.
func Ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// Quantile returns the nearest-rank q-quantile of sorted values, or 0 if there are none.
func Quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[rank(q, len(sorted))-1]
}

// rank is the 1-based position of the q-quantile among n values.
func rank(q float64, n int) int {
	const rounding = 1e-9 // keeps a product such as 0.07*100 from rising to 8
	return max(1, int(math.Ceil(q*float64(n)-rounding)))
}
