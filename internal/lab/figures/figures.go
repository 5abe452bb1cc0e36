// Package figures computes and prints what the referee's and the testnet's reports
// have in common: waits, goodput, distance floors and link use by capacity band.
package figures

import "time"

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
