package memnet

import (
	"math"
	"time"
)

// The constants of RFC 9438, and RFC 6928's first window.
const (
	cubicC, cubicBeta = 0.4, 0.7
	renoAlpha         = 3 * (1 - cubicBeta) / (1 + cubicBeta)
	initialWindow     = 10
)

// cubic is CUBIC's congestion window, in segments.
type cubic struct {
	window, threshold float64
	peak              float64 // the window before the last loss
	reno              float64 // the window that Reno would have
	// The curve reaches peak again at plateauAt, which is zero until it is drawn.
	plateauAt time.Duration
}

func newCubic() cubic { return cubic{window: initialWindow, threshold: math.Inf(1)} }

// observe ends slow start once a queue builds, as HyStart does.
func (c *cubic) observe(rtt, least time.Duration) {
	margin := min(max(least/8, 4*time.Millisecond), 16*time.Millisecond)
	if c.window >= 16 && math.IsInf(c.threshold, 1) && rtt > least+margin {
		c.threshold = c.window
	}
}

// grow answers the acknowledgement of one segment.
func (c *cubic) grow(now, rtt time.Duration) {
	if c.window < c.threshold {
		c.window++
		return
	}
	if c.plateauAt == 0 {
		c.peak, c.reno = max(c.peak, c.window), c.window
		c.plateauAt = now + time.Duration(math.Cbrt((c.peak-c.window)/cubicC)*float64(time.Second))
	}
	t := (now + rtt - c.plateauAt).Seconds()
	target := min(max(cubicC*t*t*t+c.peak, c.window), 1.5*c.window)
	c.reno += renoAlpha / c.window
	c.window = max(c.window+(target-c.window)/c.window, c.reno)
}

// reduce answers a loss.
func (c *cubic) reduce() {
	if c.window < c.peak { // fast convergence
		c.peak = c.window * (1 + cubicBeta) / 2
	} else {
		c.peak = c.window
	}
	c.threshold = max(c.window*cubicBeta, 2)
	c.window, c.plateauAt = c.threshold, 0
}

// restart follows an idle period.
func (c *cubic) restart() {
	c.threshold = max(c.threshold, c.window*3/4)
	c.window, c.plateauAt = min(c.window, initialWindow), 0
}
