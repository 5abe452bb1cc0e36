package sourceside

import "time"

// Word of what the application has kept costs as many packets as a message does. So it waits for
// one to ride with, if the stream sends so often that one will probably come.
const (
	// A stream sends often at one message for each rideGap, once it has sent more than a burst of rideBurst.
	rideGap, rideBurst = 2 * time.Second, 3
	longestRideWait    = 5 * time.Second
)

// ride foresees a stream's next message. It is under the stream's lock.
type ride struct {
	dueBy time.Time // in the past unless the stream sends often
	timer *time.Timer
}

// note takes a message.
func (r *ride) note(now time.Time) {
	r.dueBy = now.Add(min(max(r.dueBy.Sub(now), -rideBurst*rideGap)+rideGap, longestRideWait))
}

// await calls alone once a message can no longer be expected, which may be at once.
func (r *ride) await(alone func()) {
	switch wait := time.Until(r.dueBy); {
	case wait <= 0:
		alone()
	case r.timer == nil:
		r.timer = time.AfterFunc(wait, alone)
	default:
		r.timer.Reset(wait)
	}
}
