package report

import (
	"slices"
	"time"

	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/traffic/messages"
)

// usableShare is the part of a link that counts as room for payload. It is low enough
// that headers, uneven weights and waiting for a turn never make a sound run fail.
const usableShare = 0.5

// Room decides whether unanswered attachments had room. It takes the offered bytes through an
// ideal queue at each client host's link, and then one at the network's scarcest position.
// It ignores how busy links really were, since resending can fill them with nothing.
type Room struct {
	Ready      map[int]float64 // bytes that were past their client host's link, by second
	Answered   float64         // bytes, the finished parts of a large send included
	Unanswered int             // attachments
}

func (r *Room) merge(other Room) {
	addCounts(r.Ready, other.Ready)
	r.Answered, r.Unanswered = r.Answered+other.Answered, r.Unanswered+other.Unanswered
}

// addClient leaves out what went unanswered with a lost disk, or with an end that never came back.
func (r *Room) addClient(c *messages.Ledger, host int, capacities [][]float64) {
	due := map[int]float64{}
	gone := func(host int) bool { return capacities[host][len(capacities[host])-1] == 0 }
	for i, s := range c.Streams {
		for j, m := range s.Messages {
			fate, bytes := &c.Fates[i][j], float64(m.Bytes+m.ReplyBytes)
			switch {
			case fate.AnsweredAt(m) != 0:
				r.Answered += bytes
			case fate.Abandoned || gone(host) || gone(s.Destination):
				continue
			case !m.Small && m.Payload >= 0:
				r.Unanswered++
			}
			due[int((m.At+m.ReplyAfter)/time.Second)] += bytes
		}
	}
	ready, _ := queue(due, capacities[host])
	addCounts(r.Ready, ready)
}

// missed returns how many attachments went unanswered while less was answered than there was room for.
func (r *Room) missed(p *plan.Plan) int {
	if r.Unanswered == 0 {
		return 0
	}
	capacities, hosts := p.Capacities(), slices.Clone(p.Hosts)
	network := make([]float64, len(capacities[0]))
	for second := range network {
		var inboxes float64
		for i := range hosts {
			hosts[i].Mbit = capacities[i][second]
			if hosts[i].Kind == scenario.Destination {
				inboxes += hosts[i].Mbit
			}
		}
		network[second] = min(scenario.BottleneckMbit(hosts), inboxes)
	}
	if _, room := queue(r.Ready, network); r.Answered >= room {
		return 0
	}
	return r.Unanswered
}

// queue returns the bytes that leave a link in each second and in all, given those that arrive and its rates in Mbit/s.
func queue(arriving map[int]float64, mbit []float64) (leaving map[int]float64, total float64) {
	leaving = map[int]float64{}
	backlog := 0.0
	for second, rate := range mbit {
		backlog += arriving[second]
		leaving[second] = min(backlog, usableShare*rate*1e6/8)
		backlog, total = backlog-leaving[second], total+leaving[second]
	}
	return leaving, total
}
