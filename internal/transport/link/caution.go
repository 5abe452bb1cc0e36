package link

import "time"

// caution is a node's memory of having kept chat waiting, from 0 to 1. Bulk fills whatever CPU a node has, and any other need
// for it, such as the collector's or a neighbour's, then becomes a stall. So a node that has stalled sheds bulk sooner.
// journal/stalls.md has the reasons.
type caution float64

// update takes a period in which chat has lain unread for so long.
func (c *caution) update(elapsed, lateness time.Duration) {
	const stall, proof, longestStep, memory = 60 * time.Millisecond, 200 * time.Millisecond, 50 * time.Millisecond, 10 * time.Second
	if lateness > stall {
		*c = min(*c+caution(min(elapsed, longestStep))/caution(proof), 1)
	} else {
		*c = max(*c-caution(elapsed)/caution(memory), 0)
	}
}

// feel returns what a wait counts for, against a limit. What a nap explains counts for no more, and at full caution wary reaches the limit.
func (c caution) feel(wait, limit time.Duration) time.Duration {
	const napping, wary = mostUnread / 2, mostUnread * 9 / 10
	return wait + time.Duration(float64(c)*float64(max(wait-napping, 0))*float64(max(limit-wary, 0))/float64(wary-napping))
}
