package report

import (
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/traffic/messages"
)

// AddService folds in a destination's journal.
func (r *Record) AddService(path string) error {
	service := messages.NewReadings()
	err := journal.Replay(path, service.Apply)
	r.Streams.Merge(history.Streams{Services: service.Views})
	return err
}

// AddClient folds in a client host's journal.
func (r *Record) AddClient(p *plan.Plan, host int, path string) error {
	c := messages.NewLedger(p.Traffic(host))
	c.Zero = r.Zero
	if err := journal.Replay(path, c.Apply); err != nil {
		return err
	}
	lostDisk := map[int]bool{}
	for _, destination := range p.OfKind(scenario.Destination) {
		lostDisk[destination] = p.LosesDisk(destination)
	}
	for id, view := range c.Views {
		_, stream, _ := id.Parts()
		view.Sent, view.Saved, view.InboxLost = view.Sent.Set(), view.Saved.Set(), lostDisk[c.Streams[stream].Destination]
		if len(view.Sent)+len(view.Saved)+len(view.Received) > 0 || view.ToldOfLoss {
			r.Streams.Clients[id] = view
		}
	}
	r.Directory.Merge(c.Directory)
	r.Traffic.merge(Traffic{Circuits: c.Circuits})
	r.Traffic.Room.addClient(c, host, p.Capacities())

	f := folder{&r.Traffic, p, p.Troubles(), r.Zero.UnixNano()}
	users := map[string]bool{}
	for i, s := range c.Streams {
		users[s.User] = true
		if !s.Cold() {
			r.Traffic.WarmStreams++
		}
		for j, m := range s.Messages {
			if m.Payload >= 0 {
				f.add(s, m, &c.Fates[i][j], j == 0 && s.Cold())
			}
		}
	}
	r.Traffic.Users += len(users)
	r.Traffic.Phases.forgetRareHosts()
	for _, e := range c.Breaks {
		f.addBreak(host, e)
	}
	return nil
}

type folder struct {
	*Traffic
	plan     *plan.Plan
	troubles plan.Troubles
	zero     int64
}

func (f folder) add(s messages.Stream, m messages.Message, fate *messages.Fate, cold bool) {
	payload, wait, rate := float64(m.Payload), figures.Never, 0.0
	phase, step := f.Phases.of(f.plan.PhaseAt(m.At)), int(m.At/f.plan.Step())
	f.Offered += payload
	f.Due[step] += payload
	phase.Offered += payload
	if at := fate.WaitedUntil(m); at != 0 {
		wait = max(time.Duration(at-f.zero)-m.At, 0)
		rate = figures.Mbit(payload, wait)
		f.Carried[int((m.At+wait)/f.plan.Step())] += payload
		f.Answered += payload
		if m.At+wait <= f.plan.Length() {
			f.AnsweredInTime += payload
			f.Phases.of(f.plan.PhaseAt(m.At + wait)).Carried += payload
		}
	} else if fate.Abandoned && m.Small {
		f.Abandoned++
	}
	if f.plan.Hosts[s.Destination].Zone != "" {
		f.addReplicated(s, m, fate)
	}
	if !m.Small {
		f.Waits.of(Attachments).AddWait(wait)
		f.Rates.Add(rate)
		phase.addAttachment(payload, wait)
		return
	}

	warmth, trouble := Warm, Calm
	if cold {
		warmth = ColdFirst
	}
	if f.troubles.Touch(m.At, s.Client, s.Destination, int(fate.Entry), int(fate.Exit)) {
		trouble = Struck
	} else if f.troubles.Touch(m.At, plan.Anyone) {
		trouble = Bystanding
	}
	for _, class := range []Class{Small, warmth, trouble} {
		f.Waits.of(class).AddWait(wait)
	}
	if f.sparesHosts(s, m.At) {
		f.Waits.of(HostsUp).AddWait(wait)
		if trouble == Struck {
			f.Waits.of(PathStruck).AddWait(wait)
		}
	}
	f.addReply(s, m, fate)
	part := int((m.At - f.plan.PhaseStart(m.At)) / window)
	if cold {
		phase.Waits.of(ColdFirst).AddWait(coarse(wait))
	} else {
		phase.Warm.of(part).AddWait(coarse(wait))
	}
	if trouble != Struck {
		phase.addIntact(part, wait, s.Client, int(fate.Entry), int(fate.Exit), s.Destination)
		phase.Waits.of(Receipts).AddWait(coarse(f.waitBetween(m.At, fate.SavedAt)))
		if !cold {
			f.spend(&phase.Spent, s, m, fate, wait)
		}
	}
	if s.Cold() {
		f.LateTimeline.of(step).AddWait(coarse(wait))
	} else {
		f.Waits.of(Settled).AddWait(wait)
		f.SettledTimeline.of(step).AddWait(coarse(wait))
		phase.Waits.of(Settled).AddWait(coarse(wait))
	}
	f.countEnds(f.plan.Hosts[s.Client].Region, f.plan.Hosts[s.Destination].Region, 1)
	if fate.Floor > 0 {
		f.Floors.AddWait(fate.Floor)
		phase.Floors.AddWait(coarse(fate.Floor))
	}
	if fate.SentAt != 0 && trouble != Struck {
		f.Lateness.AddWait(max(time.Duration(fate.SentAt-f.zero)-m.At, 0))
	}
}

// waitBetween takes a time of the run, and a Unix time in nanoseconds that is zero if nothing came.
func (f folder) waitBetween(due time.Duration, cameAt int64) time.Duration {
	if cameAt == 0 {
		return figures.Never
	}
	return max(time.Duration(cameAt-f.zero)-due, 0)
}

// coarse rounds a wait up to whole milliseconds, and by at most 2.5% from 100 ms on.
// A record has hundreds of histograms of steps and phases, and this makes them a third as large.
func coarse(wait time.Duration) time.Duration {
	if wait == figures.Never {
		return wait
	}
	step := time.Millisecond
	for i := 0; wait > 100*step; i++ { // 1, 2, 5, 10, 20, 50...
		if step *= 2; i%3 == 1 {
			step += step / 4
		}
	}
	return (wait + step - 1).Truncate(step)
}

// sparesHosts reports whether some host has a fault at a time, but neither of the stream's own.
func (f folder) sparesHosts(s messages.Stream, at time.Duration) bool {
	return f.troubles.Touch(at, plan.Anyone) && !f.troubles.Touch(at, s.Client, s.Destination)
}

// addReply counts the wait of a small reply, if its message was saved.
func (f folder) addReply(s messages.Stream, m messages.Message, fate *messages.Fate) {
	if m.ReplyBytes == 0 || fate.SavedAt == 0 || fate.Abandoned {
		return
	}
	posted := m.At + m.ReplyAfter
	if fate.RepliedAt != 0 {
		posted = fate.PostedAt
	}
	wait := f.waitBetween(posted, fate.RepliedAt)
	f.Waits.of(ToSource).AddWait(wait)
	if !f.troubles.Touch(posted, s.Client, s.Destination, int(fate.Entry), int(fate.Exit)) {
		f.Phases.of(f.plan.PhaseAt(posted)).Waits.of(ToSource).AddWait(coarse(wait))
	}
	if m.ReplyAfter > 0 {
		f.Waits.of(ToIdleSource).AddWait(wait)
	}
	if f.sparesHosts(s, posted) {
		f.Waits.of(ToSourceHostsUp).AddWait(wait)
	}
}
