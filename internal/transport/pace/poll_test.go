package pace

import (
	"testing"
	"time"
)

// The liars report a long queue and the loss of every packet, a hundred times as often as the others report.
func TestAFewPeersCannotSlowANode(t *testing.T) {
	const setting = 10e6
	for _, test := range []struct {
		liars, honest int
		slowed        bool
	}{{1, 0, false}, {1, 3, false}, {1, 20, false}, {3, 20, false}, {20, 0, true}} {
		var node Controller
		var poll Poll
		node.Reset(setting, true, 15*time.Millisecond)
		voters, lowest := make([]Voter, test.liars+test.honest), setting
		const step = 10 * time.Millisecond
		for now := time.Second; now < time.Minute; now += step {
			poll.Delivered(int(node.Rate() * step.Seconds()))
			poll.Held(true, false, 10)
			for i := range voters {
				lies, queue, reports := i < test.liars, time.Duration(0), 1
				if lies {
					queue, reports = 200*time.Millisecond, 100
				}
				for range reports {
					poll.Queue(&voters[i], queue)
					poll.Packet(now, &voters[i], lies)
				}
			}
			if round, ended := poll.Close(now); ended {
				node.Update(now, round)
			}
			lowest = min(lowest, node.Rate())
		}
		if lowest < setting != test.slowed || node.Rate() > setting {
			t.Errorf("%+v: the rate fell to %.0f, and ended at %.0f", test, lowest, node.Rate())
		}
	}
}
