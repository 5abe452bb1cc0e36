package relay

import "testing"

// The exit is full, its budget for buffers is spent, and each destination has eight segments to resend.
func TestAFullExitHasRoomForAllThatTheLeastWindowsLetIn(t *testing.T) {
	r := exitWithSpentBuffers(t)
	var pauses []func() bool
	for ; r.roomFor(exitCost) > 0; r.streams++ {
		_, pause := openDownload(r, leastReadBuffer+8*tcpSegment)
		if len(pauses) == 0 && !pause() {
			panic("even an exit that is not full has no room")
		}
		pauses = append(pauses, pause)
	}
	refused := 0
	for _, pause := range pauses {
		if !pause() {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d downloads get no room before their destinations give up", refused, len(pauses))
	}
}
