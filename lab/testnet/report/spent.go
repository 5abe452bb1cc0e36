package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/netem"
	"lanternpost/lab/procfs"
	"lanternpost/lab/scenario"
	"lanternpost/lab/tally"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/traffic/messages"
)

// worstMachines is the share of the machines whose part in the slow messages is given.
const worstMachines = 0.05

// Spent says where the time went in one phase.
type Spent struct {
	// These are means over the warm small messages with intact ends: all, the middle tenth by wait, and the slowest hundredth.
	All     Stages `json:"all"`
	Typical Stages `json:"typical"`
	Slowest Stages `json:"slowest_1_percent"`
	// Hops is by role. Commits are the inboxes', as their services' replies waited for them.
	Hops    map[string]Hop `json:"small_datagrams"`
	Commits tally.Delays   `json:"commits"`
	// CPU is the shares of all machines' time, and Busy the spread of their busy shares.
	CPU  procfs.Shares `json:"cpu"`
	Busy [3]float64    `json:"busy_p50_p90_most"`
	// Worst is the twentieth of the machines with the highest share of waits over a second.
	Worst Worst `json:"worst_machines"`
}

// Stages splits the waits of some messages. In a record it holds sums, and in a report means, in milliseconds.
type Stages struct {
	Count    float64 `json:"count"`
	Sender   float64 `json:"until_sent_ms"`
	Distance float64 `json:"distance_ms"`
	Beyond   float64 `json:"beyond_distance_ms"` // the rest of the wait for the receipt
	Reply    float64 `json:"reply_after_receipt_ms"`
	Asked    float64 `json:"asked_for_a_reply"` // a share of the messages
}

func (s *Stages) add(other Stages, weight float64) {
	s.Count, s.Sender, s.Distance = s.Count+weight*other.Count, s.Sender+weight*other.Sender, s.Distance+weight*other.Distance
	s.Beyond, s.Reply, s.Asked = s.Beyond+weight*other.Beyond, s.Reply+weight*other.Reply, s.Asked+weight*other.Asked
}

// Hop sums up netem.Dwells.
type Hop struct {
	Up     tally.Delays `json:"uplink"`
	Down   tally.Delays `json:"downlink"`
	Late   tally.Delays `json:"late_between_machines"`
	Unread tally.Delays `json:"unread"`
}

// Worst describes some machines, beside all. A message has four ends: its client, entry, exit and inbox.
type Worst struct {
	Machines    int           `json:"machines"`
	ShareOfEnds float64       `json:"share_of_all_messages_ends"`
	ShareOfSlow float64       `json:"share_of_slow_messages_ends"`
	CPU         procfs.Shares `json:"cpu"`
}

// spending is a record's part of Spent.
type spending struct {
	ByWait map[int64]Stages   // by milliseconds, rounded up
	Ends   map[int][2]float64 // by machine: of all messages, and of those over a second
}

func newSpending() spending { return spending{map[int64]Stages{}, map[int][2]float64{}} }

func (s *spending) merge(other spending) {
	for wait, stages := range other.ByWait {
		s.addStages(wait, stages)
	}
	for machine, ends := range other.Ends {
		s.addEnds(machine, ends)
	}
}

func (s *spending) addStages(wait int64, stages Stages) {
	sum := s.ByWait[wait]
	sum.add(stages, 1)
	s.ByWait[wait] = sum
}

func (s *spending) addEnds(machine int, ends [2]float64) {
	s.Ends[machine] = [2]float64{s.Ends[machine][0] + ends[0], s.Ends[machine][1] + ends[1]}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// spend counts a warm small message with intact ends.
func (f folder) spend(into *spending, s messages.Stream, m messages.Message, fate *messages.Fate, wait time.Duration) {
	for _, host := range []int{int(fate.Entry), int(fate.Exit), s.Client, s.Destination} {
		if host < len(f.plan.Hosts) {
			into.addEnds(f.plan.Placement[host], [2]float64{1, oneIf(wait > time.Second)})
		}
	}
	if wait == figures.Never {
		return
	}
	sent, saved := time.Duration(fate.SentAt-f.zero)-m.At, time.Duration(fate.SavedAt-f.zero)-m.At
	into.addStages(coarse(wait).Milliseconds(), Stages{
		Count: 1, Sender: figures.Millis(sent), Distance: figures.Millis(fate.Floor), Beyond: figures.Millis(saved - sent - fate.Floor), Reply: figures.Millis(wait - saved),
		Asked: oneIf(m.ReplyBytes > 0 && m.ReplyAfter == 0),
	})
}

// between returns the means of the messages between two quantiles of the wait.
func (s spending) between(from, to float64) (mean Stages) {
	var all, below float64
	for _, stages := range s.ByWait {
		all += stages.Count
	}
	var sum Stages
	for _, wait := range slices.Sorted(maps.Keys(s.ByWait)) {
		stages := s.ByWait[wait]
		sum.add(stages, max(min(below+stages.Count, to*all)-max(below, from*all), 0)/stages.Count)
		below += stages.Count
	}
	mean.add(sum, figures.Ratio(1, sum.Count))
	mean.Count = sum.Count
	return mean
}

// RoleOf names the hosts whose datagrams are counted together.
func RoleOf(h scenario.Host) string {
	if h.Kind == scenario.Relay && h.Exit {
		return "exit"
	}
	return string(h.Kind)
}

// addSpent needs the phases. A step of the timeline counts for the phase in which it begins.
func (r *Report) addSpent(p *plan.Plan, t Traffic, records []*Record) {
	for i := range r.Phases {
		spending := t.Phases.of(i).Spent
		spent := Spent{All: spending.between(0, 1), Typical: spending.between(0.45, 0.55), Slowest: spending.between(0.99, 1), Hops: map[string]Hop{}}
		dwells, ticks := map[string]netem.Dwells{}, map[int]procfs.Ticks{}
		var commits tally.Tally
		for _, record := range records {
			for step, effort := range record.Effort {
				if p.PhaseAt(time.Duration(step)*p.Step()) != i {
					continue
				}
				ticks[record.Machine] = ticks[record.Machine].Plus(effort.Ticks)
				commits.Merge(effort.Commits)
				for role, more := range effort.Dwells {
					sum := dwells[role]
					sum.Merge(more)
					dwells[role] = sum
				}
			}
		}
		for role, d := range dwells {
			spent.Hops[role] = Hop{d.Up.Delays(), d.Down.Delays(), d.Late.Delays(), d.Unread.Delays()}
		}
		spent.Commits, spent.Worst = commits.Delays(), spending.worst(ticks)
		var all procfs.Ticks
		var busy []float64
		for _, used := range ticks {
			all, busy = all.Plus(used), append(busy, figures.Ratio(used.Busy, used.Total))
		}
		slices.Sort(busy)
		spent.CPU, spent.Busy = all.Shares(), [3]float64{figures.Quantile(busy, 0.5), figures.Quantile(busy, 0.9), figures.Quantile(busy, 1)}
		r.Phases[i].Spent = spent
	}
}

func (s spending) worst(ticks map[int]procfs.Ticks) (w Worst) {
	slowShare := func(machine int) float64 { return s.Ends[machine][1] / s.Ends[machine][0] }
	machines := slices.SortedFunc(maps.Keys(s.Ends), func(a, b int) int { return cmp.Or(cmp.Compare(slowShare(b), slowShare(a)), a-b) })
	w.Machines = int(worstMachines * float64(len(machines)))
	var all, theirs [2]float64
	var used procfs.Ticks
	for i, machine := range machines {
		if all[0], all[1] = all[0]+s.Ends[machine][0], all[1]+s.Ends[machine][1]; i < w.Machines {
			theirs, used = all, used.Plus(ticks[machine])
		}
	}
	w.ShareOfEnds, w.ShareOfSlow, w.CPU = figures.Ratio(theirs[0], all[0]), figures.Ratio(theirs[1], all[1]), used.Shares()
	return w
}

func (r *Report) spentTable(b *figures.Page) {
	b.Line("\n%-26s %10s %10s %10s %10s", "warm, ends intact (ms)", "to send", "distance", "beyond it", "then reply")
	for _, phase := range r.Phases {
		for i, s := range []Stages{phase.Spent.Typical, phase.Spent.Slowest} {
			b.Line("%-26s %10.0f %10.0f %10.0f %10.0f", fmt.Sprint(phase.Name, []string{", typical", ", slowest 1%"}[i]), s.Sender, s.Distance, s.Beyond, s.Reply)
		}
	}
}
