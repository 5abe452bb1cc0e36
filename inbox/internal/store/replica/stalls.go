package replica

import (
	"sync"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
)

// A seat moves once it has made no progress for Config.HealAfter, whatever the cause. Every replica times all three seats
// of its group, so a change of leader loses no time.

const (
	// stepPause is the longest that a replica which is catching up goes without applying an entry.
	stepPause = 2 * time.Second
	// A machine that has lost a seat so rests for twice HealAfter, and each later time for twice as long.
	mostDoublings = 7
)

// stall times one seat. Its debt shrinks only as fast as it grew, so a process that keeps crashing does not escape.
type stall struct {
	debt      time.Duration
	applied   uint64
	steppedAt time.Time
	goal      uint64 // the commit at which it began to catch up
	stalled   bool
}

// note is told of a replica while its group has a leader.
func (s *stall) note(m core.Member, group core.Status, passed, healAfter time.Duration, now time.Time) {
	if m.Applied != s.applied {
		s.applied, s.steppedAt = m.Applied, now
	}
	switch isLate := m.Phase == core.Current && m.Applied < group.Earlier; {
	case isLate || m.Phase == core.Recovering:
		if s.goal == 0 {
			s.goal = group.Commit
		}
		s.stalled = m.Applied >= s.goal || now.Sub(s.steppedAt) > stepPause // one that never gains would otherwise count for ever
	case m.Phase == core.Current:
		s.goal, s.stalled, s.debt = 0, false, max(0, min(s.debt, healAfter)-passed)
	default:
		s.goal, s.stalled = 0, m.Phase != core.Copying
	}
	if s.stalled {
		s.debt += passed
	}
}

// rest is a time in which a machine gets only the copies that have nowhere else to go.
type rest struct {
	until     time.Time
	doublings int
}

func (r *rest) begin(healAfter time.Duration, now time.Time) {
	if now.Before(r.until) {
		return
	} else if now.Sub(r.until) > longestRest {
		r.doublings = 0
	}
	r.doublings = min(r.doublings+1, mostDoublings)
	r.until = now.Add(min(healAfter<<r.doublings, longestRest))
}

// progress is what one machine has seen of the seats in its groups.
type progress struct {
	mu      sync.Mutex
	notedAt time.Time
	groups  [MaxGroups]*groupStalls
	rests   [mesh.MaxMachines]rest
	missed  [mesh.MaxMachines]misses
}

type groupStalls struct {
	seenBy *Group
	roster core.Roster
	seats  [3]stall
}

// misses are the first and the last of the surveys that a machine has missed in a row.
type misses struct{ first, last time.Time }

// noteProgress follows each tick.
func (h *Host) noteProgress(groups []*Group, now time.Time) {
	p, healAfter := &h.progress, h.config.HealAfter
	p.mu.Lock()
	defer p.mu.Unlock()
	passed := min(now.Sub(p.notedAt), longestNote)
	p.notedAt = now
	for _, g := range groups {
		seen, own := g.status.Load(), p.groups[g.number]
		if own == nil || own.seenBy != g {
			own = &groupStalls{seenBy: g, roster: seen.Roster}
			p.groups[g.number] = own
		}
		for i, m := range seen.Members {
			s, machine := &own.seats[i], int(own.roster[i].Machine)
			if own.roster[i] != seen.Roster[i] {
				if s.debt >= healAfter && h.mesh.Silence(machine) < healAfter/2 { // one that was simply gone may return as it likes
					p.rests[machine].begin(healAfter, now)
				}
				*s = stall{}
			} else if now.Sub(seen.at) < staleAfter && g.view.Load().Leader != 0 {
				if machine == h.config.Self && seen.Stuck {
					m.Phase = core.Halted
				}
				s.note(m, seen.Status, passed, healAfter, now)
			}
		}
		own.roster = seen.Roster
	}
}

// report fills in a machine's Stalls and Rests.
func (p *progress) report(own *Report, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own.Stalls, own.Rests = map[int][3]time.Duration{}, map[int]time.Duration{}
	for group, g := range p.groups {
		if g == nil {
			continue
		}
		var debts [3]time.Duration
		for i, s := range g.seats {
			if s.stalled {
				debts[i] = s.debt
				own.Stalls[group] = debts
			}
		}
	}
	for machine, r := range p.rests {
		if now.Before(r.until) {
			own.Rests[machine] = r.until.Sub(now)
		}
	}
}

// noteAnswers returns for how long each machine has missed every survey.
func (p *progress) noteAnswers(reports []Report, now time.Time) []time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := make([]time.Duration, len(reports))
	for machine, report := range reports {
		m := p.missed[machine]
		if report.Answered || now.Sub(m.last) > moveTime+2*surveyTime { // it was not being asked
			m.first = now
		}
		m.last = now
		p.missed[machine], all[machine] = m, now.Sub(m.first)
	}
	return all
}

// isLeftBehind reports whether both its peers have seen a replica stall for a while. What it says of them is then old, as on a disk that hangs.
func isLeftBehind(group int, places plan.Seats, seat int, answers []survey) bool {
	saysSo := func(peer int) bool { return answers[places[peer%3]].Report.Stalls[group][seat] >= staleAfter }
	return saysSo(seat+1) && saysSo(seat+2)
}

// stallsOf returns for how long each of a group's seats has made no progress, by its leader's word or its own. A replica
// that may have the only copy of a commit waits for an operator, and only its own machine may know that it is one.
func stallsOf(group int, sum Status, answers []survey, unanswered []time.Duration) (stalls [3]time.Duration) {
	if sum.Leader < 0 || answers[sum.Leader].Groups[group].Roster != sum.Roster {
		return stalls
	}
	for i, r := range sum.Replicas {
		own := answers[r.Machine]
		switch stall := answers[sum.Leader].Report.Stalls[group][i]; {
		case r.Phase == core.Foreign || own.Groups[group].Stray:
		case !own.Report.Answered && r.Machine < len(unanswered):
			stalls[i] = min(stall, unanswered[r.Machine])
		case own.Groups[group].Roster == sum.Roster:
			stalls[i] = max(stall, own.Report.Stalls[group][i])
		default:
			stalls[i] = stall
		}
	}
	return stalls
}
