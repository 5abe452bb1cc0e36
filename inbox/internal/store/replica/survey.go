package replica

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
)

const surveyTime = time.Second

var surveyChannel = mesh.Channel{Number: FreeChannels - 1}

// survey is a question, or with Groups one machine's answer, or with Split a call to stop serving.
type survey struct {
	Number  uint64
	Groups  map[int]Status
	Roll    []uint64 `json:",omitzero"`
	Split   bool     `json:",omitzero"`
	Order   *order   `json:",omitzero"`
	Try     *trial   `json:",omitzero"`
	Move    *move    `json:",omitzero"`
	Refusal string   `json:",omitzero"` // of a move
	Report  Report   `json:",omitzero"`
	// Leftovers are by group.
	Leftovers map[int]Problem `json:",omitzero"`
	Clock     time.Time       `json:",omitzero"`
}

// Statuses returns those of the groups that this machine holds, by their numbers.
func (h *Host) Statuses() map[int]Status {
	own := map[int]Status{}
	for _, g := range h.running() {
		own[g.number] = g.Status()
	}
	return own
}

func (h *Host) sendSurvey(to int, s survey) {
	frame, _ := json.Marshal(s) // it has only numbers and text
	if to == h.config.Self {
		h.receiveSurvey(to, frame)
	} else {
		h.mesh.Send(to, surveyChannel, frame)
	}
}

func (h *Host) receiveSurvey(from int, frame []byte) {
	var s survey
	if json.Unmarshal(frame, &s) != nil {
		return
	} else if s.Order != nil {
		h.obey(*s.Order)
	} else if s.Split {
		h.noteSplit()
	} else if s.Move != nil {
		h.tryMove(*s.Move, func(refusal string) {
			h.sendSurvey(from, survey{Number: s.Number, Groups: map[int]Status{}, Refusal: refusal})
		})
	} else if s.Try != nil && h.Group(s.Try.Group) != nil {
		h.Group(s.Try.Group).try(s.Try.Key, func(damaged bool) {
			h.sendSurvey(from, survey{Number: s.Number, Groups: map[int]Status{s.Try.Group: {RowDamaged: damaged}}})
		})
	} else if s.Groups == nil {
		h.sendSurvey(from, h.answer(s.Number))
	} else if answer, asked := h.surveys.LoadAndDelete(s.Number); asked {
		answer.(chan survey) <- s
	}
}

// answer reads the groups first, so that none is newer than the roll.
func (h *Host) answer(number uint64) survey {
	return survey{Number: number, Groups: h.Statuses(), Roll: h.roll(), Report: h.report(), Leftovers: h.leftovers(), Clock: time.Now().Round(0)}
}

func (h *Host) statusesOf(ctx context.Context, machine int) survey {
	if machine == h.config.Self {
		return h.answer(0)
	}
	return h.ask(ctx, machine, survey{})
}

// ask returns nothing if a machine does not answer.
func (h *Host) ask(ctx context.Context, machine int, question survey) (none survey) {
	if machine != h.config.Self && !h.Reaches(machine) {
		return none
	}
	number, answer := rand.Uint64(), make(chan survey, 1)
	h.surveys.Store(number, answer)
	defer h.surveys.Delete(number)
	question.Number = number
	h.sendSurvey(machine, question)
	select {
	case said := <-answer:
		return said
	case <-ctx.Done():
		return none
	}
}

// askAll returns what each machine answers within a second, by any number that a roster may have.
func (h *Host) askAll(ctx context.Context) []survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	answers := make([]survey, mesh.MaxMachines)
	var asking sync.WaitGroup
	for _, machine := range h.Chart().Members() {
		asking.Go(func() { answers[machine] = h.statusesOf(ctx, machine) })
	}
	asking.Wait()
	return answers
}

// Survey returns every group's status, as all the machines that answer see it. It needs no leader.
func (h *Host) Survey(ctx context.Context) []Status { return h.combineAll(h.askAll(ctx)) }

func (h *Host) combineAll(answers []survey) []Status {
	all := make([]Status, len(h.seats))
	for group := range all {
		if all[group] = h.combine(group, answers); h.isSplit() { // other remedies would mislead
			all[group].Leader, all[group].Problems = -1, []Problem{splitProblem}
		}
	}
	return all
}

// isOddOne reports whether a replica takes both others for foreign.
func (s Status) isOddOne() bool {
	return len(slices.DeleteFunc(s.Replicas[:], func(r Replica) bool { return r.Phase == core.Foreign })) == 1
}

func machinesOf(r core.Roster) plan.Seats {
	return plan.Seats{int(r[0].Machine), int(r[1].Machine), int(r[2].Machine)}
}

func (h *Host) latestRoster(group int, answers []survey) core.Roster {
	k := h.known.Load()
	latest := k.roster(group)
	for _, answer := range answers {
		if told := answer.Groups[group].Roster; told.Version() > latest.Version() && k.fits(group, told) {
			latest = told
		}
	}
	return latest
}

// settleSilence calls a replica unreachable or catching up, and never both. Its copy can fill a slow line, behind which its answers then wait.
func (h *Host) settleSilence(sum *Status, seat int, answered bool) {
	r := &sum.Replicas[seat]
	silence, catchingUp := h.silence(r.Machine), h.catchingUp(r.Machine)
	isCatchingUp := r.Phase == core.Recovering || r.Phase == core.Copying
	if !answered && r.Phase != core.Unreachable && (!isCatchingUp || silence.Cause != errConnected.Error()) {
		r.Phase, sum.Problems, isCatchingUp = core.Unreachable, append(sum.Problems, silence), false
	}
	sum.Problems = slices.DeleteFunc(sum.Problems, func(p Problem) bool {
		return r.Phase == core.Unreachable && p == catchingUp || isCatchingUp && p.What == silence.What && p.Cause == errConnected.Error()
	})
}

// combine calls a replica current only if it has answered, and every answer does. Otherwise it prefers the replica's own word.
func (h *Host) combine(group int, answers []survey) Status {
	roster := h.latestRoster(group, answers)
	sum, places, twoAgree := Status{Leader: -1, Roster: roster}, machinesOf(roster), false
	known := h.known.Load().notices[group]
	sum.Settled = roster.Version() == 0 || known.Roster == roster && known.Settled
	// A replica of an earlier roster knows nothing of this one's, and counts only if it has halted.
	statusOn := func(machine int) (Status, bool) {
		s, answered := answers[machine].Groups[group]
		halted := slices.ContainsFunc(s.Replicas[:], func(r Replica) bool { return r.Machine == machine && r.Phase == core.Halted })
		return s, answered && (halted || s.Roster.Version() == roster.Version())
	}
	said := map[string]bool{}
	for i, machine := range places {
		own, answered := statusOn(machine)
		sum.Replicas[i], twoAgree = Replica{Machine: machine, Phase: core.Current}, twoAgree || answered && !own.isOddOne()
		said[h.silence(machine).What] = own.Replicas[i].Phase == core.Halted // it says why itself
		for _, other := range places {
			said[h.foreignness(other).What] = said[h.foreignness(other).What] || own.Torn // that remedy is for one against two
		}
	}
	for own, from := range places {
		seen, answered := statusOn(from)
		if !answered {
			continue
		} else if twoAgree && seen.isOddOne() {
			seen = Status{Replicas: sum.Replicas, Problems: []Problem{h.foreignness(from)}}
			seen.Replicas[own].Phase = core.Foreign
		} else if slices.Contains(places[:], seen.Leader) && seen.Term >= sum.Term {
			sum.Leader, sum.Term, sum.LogBytes, sum.Origin, sum.Founders = seen.Leader, seen.Term, seen.LogBytes, seen.Origin, seen.Founders
		}
		hearsOthers := seen.Replicas[own].Phase != core.Halted && !isLeftBehind(group, places, own, answers)
		for i, r := range seen.Replicas {
			if known := &sum.Replicas[i]; r.Phase == core.Foreign || known.Phase == core.Foreign {
				known.Phase = core.Foreign // of two that differ, only the third can tell which is odd
			} else if r.Phase != core.Current && (i == own || hearsOthers && known.Phase == core.Current) {
				known.Phase = r.Phase
			}
			if i == own || answers[places[i]].Groups == nil { // what the others know of it is a moment old
				sum.Replicas[i].Lag = max(sum.Replicas[i].Lag, r.Lag)
			}
		}
		for _, problem := range seen.Problems {
			if !said[problem.What] {
				said[problem.What], sum.Problems = true, append(sum.Problems, problem)
			}
		}
	}
	for i, machine := range places {
		_, answered := statusOn(machine)
		h.settleSilence(&sum, i, answered)
	}
	for _, answer := range answers {
		if problem, found := answer.Leftovers[group]; found {
			sum.Problems = append(sum.Problems, problem)
		}
	}
	if problem, deaf := h.deafness(); deaf {
		sum.Problems = slices.Insert(sum.Problems, 0, problem)
	}
	return sum
}
