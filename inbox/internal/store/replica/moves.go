package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
)

// A move is asked for again each moveEvery, since a leader hands over before its own seat moves.
const moveEvery, moveTime = 100 * time.Millisecond, 5 * time.Second

// move asks a group's leader to give one machine's seat to another, if the roster is still of that version.
type move struct {
	Group, From, To int
	Version         uint64
}

// Move gives a machine's seat in a group to one that has none. It returns nil once the roster says so. After an error the move may yet happen.
func (h *Host) Move(ctx context.Context, group, from, to int) error {
	ctx, cancel := context.WithTimeout(ctx, moveTime)
	defer cancel()
	roster, refusal := h.known.Load().roster(group), "it has no leader"
	for again := true; again && h.known.Load().roster(group) == roster; again = pause.For(ctx, moveEvery) {
		for _, seat := range roster {
			brief, cancel := context.WithTimeout(ctx, surveyTime)
			refusal = cmp.Or(h.ask(brief, int(seat.Machine), survey{Move: &move{group, from, to, roster.Version()}}).Refusal, refusal)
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

// tryMove answers with "" unless this machine leads the group and refuses.
func (h *Host) tryMove(m move, answer func(refusal string)) {
	g := h.Group(m.Group)
	if g == nil {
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
}

// Look asks all the machines. It needs no leader.
func (h *Host) Look(ctx context.Context) Outlook {
	answers := h.askAll(ctx)
	all := Outlook{Shards: h.combineAll(answers), Machines: make([]Report, len(h.Map().Machines))}
	for machine := range all.Machines {
		all.Machines[machine] = answers[machine].Report
	}
	return all
}

func (h *Host) report() Report {
	own := Report{Answered: true, Place: h.config.Place, Seats: h.Held(), Speed: h.starvation.speed()}
	for machine := range h.Map().Machines {
		own.Silence = append(own.Silence, h.mesh.Silence(machine))
	}
	if usage := h.usage.Load(); usage != nil {
		own.Used, own.Total = usage.TotalBytes-min(usage.AvailBytes, usage.TotalBytes), usage.TotalBytes
	}
	return own
}

// measureDisk has a goroutine of its own, since a disk may hang.
func (h *Host) measureDisk(ctx context.Context) {
	for again, c := true, h.config; again; again = pause.For(ctx, surveyTime) {
		if usage, err := c.Files.GetDiskUsage(c.Files.PathDir(c.Rosters)); err == nil {
			h.usage.Store(&usage)
		}
	}
}
