package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
)

// A move is asked for again each moveEvery, since a leader hands over before its own seat moves.
const moveEvery, moveTime = 100 * time.Millisecond, 5 * time.Second

// probeEvery is how often the new machine is asked whether its disk has passed.
const probeEvery = 10 * time.Millisecond

// move asks a group's leader to give one machine's seat to another, if the roster is still of that version.
// That other machine is asked first, and refuses until it has tried its disk and made the folder.
type move struct {
	Group, From, To int
	Version         uint64
}

// Move gives a machine's seat in a group to one that has none. It returns nil once the roster says so. After an error the move may yet happen.
func (h *Host) Move(ctx context.Context, group, from, to int) error {
	ctx, cancel := context.WithTimeout(ctx, moveTime)
	defer cancel()
	began, roster, refusal := time.Now(), h.known.Load().roster(group), "it has no leader"
	asked := survey{Move: &move{group, from, to, roster.Version()}}
	for answer := h.ask(ctx, to, asked); answer.Groups == nil || answer.Refusal != ""; answer = h.ask(ctx, to, asked) {
		if !pause.For(ctx, probeEvery) || time.Since(began) > probeLife+surveyTime {
			return fmt.Errorf("shard %d has not moved: the new machine or its disk does not answer", group+1)
		}
	}
	for again := true; again && h.known.Load().roster(group) == roster; again = pause.For(ctx, moveEvery) {
		for _, seat := range roster {
			brief, cancel := context.WithTimeout(ctx, surveyTime)
			refusal = cmp.Or(h.ask(brief, int(seat.Machine), asked).Refusal, refusal)
			cancel()
		}
	}
	if now := h.known.Load().roster(group); now.SeatOf(core.Machine(to)) != 0 && now.SeatOf(core.Machine(from)) == 0 {
		return nil
	} else if now != roster {
		refusal = "another seat has moved"
	}
	return fmt.Errorf("shard %d has not moved: %s", group+1, refusal)
}

// tryMove answers with "" unless this machine refuses, as the new one or as the leader.
func (h *Host) tryMove(m move, answer func(refusal string)) {
	g := h.Group(m.Group)
	if m.To == h.config.Self && !h.prober.hasPassed() {
		answer("the new machine has yet to try its disk")
		return
	} else if m.To == h.config.Self && m.Group >= 0 && m.Group < len(h.seats) && !h.seats[m.Group].berth.isReady() {
		answer("the new machine has yet to make the replica's folder")
		return
	} else if g == nil || m.To == h.config.Self {
		answer("")
		return
	}
	g.events.add(func() {
		v := g.view.Load()
		switch seat := v.Roster.SeatOf(core.Machine(m.From)); {
		case v.State == nil || v.Roster.Version() != m.Version:
			answer("")
		case seat == 0 || !h.Reaches(m.To):
			answer("its leader does not reach the new machine, or the old one has no seat")
		default:
			g.replica.Move(v.Term, seat, core.Machine(m.To), func(err error) {
				if err == nil || errors.Is(err, core.ErrDeposed) {
					answer("")
				} else {
					answer(err.Error())
				}
			})
		}
	})
}

// Outlook is what the machines say within a second.
type Outlook struct {
	Shards   []Status // as in Survey
	Machines []Report // by number
	// Stalls say, by group and seat, for how long a replica has made no progress.
	Stalls map[int][3]time.Duration
}

// Report is what one machine says.
type Report struct {
	Answered bool
	// Silence is, by number, how long it has run without a link to each machine.
	Silence []time.Duration
	// Used and Total are the bytes of its disk, or 0 if it does not know.
	Used, Total uint64
	Place       string
	Seats       int        // the replicas that it runs
	Speed       plan.Speed `json:",omitzero"`

	// Copies are the bytes of its replicas by group, as they were when its disk was measured. An earlier release gives nil.
	Copies  map[int]int64 `json:",omitzero"`
	Reserve int64         `json:",omitzero"`
	// Failing says that its disk cannot take a file, and Blocked lists the groups in whose folders no new replica can begin.
	Failing bool  `json:",omitzero"`
	Blocked []int `json:"-"`
	// Stalls are as in an Outlook, as it has seen them. Rests say, by machine, for how much longer that is to get no planned copy.
	Stalls map[int][3]time.Duration `json:",omitempty"`
	Rests  map[int]time.Duration    `json:",omitempty"`
}

// Look asks all the machines. It needs no leader.
func (h *Host) Look(ctx context.Context) Outlook {
	answers := h.askAll(ctx)
	all := Outlook{Shards: h.combineAll(answers), Machines: make([]Report, len(h.Map().Machines)), Stalls: map[int][3]time.Duration{}}
	for machine := range all.Machines {
		all.Machines[machine] = answers[machine].Report
		all.Machines[machine].Blocked = slices.Collect(maps.Keys(answers[machine].Leftovers))
	}
	unanswered := h.progress.noteAnswers(all.Machines, time.Now())
	for group, sum := range all.Shards {
		all.Stalls[group] = stallsOf(group, sum, answers, unanswered)
	}
	return all
}

func (h *Host) report() Report {
	own := Report{Answered: true, Place: h.config.Place, Seats: h.Held(), Speed: h.starvation.speed()}
	for machine := range h.Map().Machines {
		own.Silence = append(own.Silence, h.mesh.Silence(machine))
	}
	if disk := h.disk.Load(); disk != nil {
		own.Used, own.Total, own.Copies = disk.used, disk.total, disk.copies
	}
	own.Reserve, own.Failing = h.config.Reserve, h.prober.isFailing()
	h.progress.report(&own, time.Now())
	return own
}
