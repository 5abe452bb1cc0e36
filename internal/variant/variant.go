// Package variant switches between the two sides of open design questions, so that
// one build can measure both. LANTERNPOST_VARIANT lists the sides to take.
package variant

import (
	"os"
	"slices"
	"strings"
)

func on(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("LANTERNPOST_VARIANT"), ","), name)
}

// The alternatives to the defaults.
var (
	// WindowOnly paces links at the peer's published capacity, and leaves the rate to a delay-driven window.
	WindowOnly = on("window")
	// GrantsOnly fixes the window.
	GrantsOnly = on("grants")
	// Weighted splits quiet cells like bulk.
	Weighted = on("weighted")
	// Twice sends quiet cells on the two quickest legs.
	Twice = on("twice")
	// OneMiddle keeps one leg of each path, drawn by share.
	OneMiddle = on("onemiddle")
	// NoEarly makes the first data wait for the exit's answer.
	NoEarly = on("noearly")
	// NoNap wakes a relay for every packet, and LongNap only every 2 ms.
	NoNap, LongNap = on("nonap"), on("longnap")
)
