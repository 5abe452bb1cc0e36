package inbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
)

func TestTheStatusSaysWhatMovesWaitFor(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		peers, zoned, leaving, silent, full string
		silence                             time.Duration
		want                                string
	}{
		{peers: "a b c"},
		{peers: "a=e b=w c=n"},
		{peers: "a b c", zoned: "a", want: "a zone for every machine, such as b:7402"},
		{peers: "a b c d", silent: "d", silence: time.Minute, want: "d:7402 is silent, so planned moves wait. Its copies are replaced in 9m0s"},
		{peers: "a b c", silent: "c", silence: time.Minute, want: "c:7402 is silent, so planned moves wait. No machine can take its copies"},
		{peers: "a=e b=w c=n d=e", silent: "c", silence: time.Minute, want: "c:7402 is silent, so planned moves wait. No machine can take its copies"},
		{peers: "a b c d", silent: "d", silence: time.Hour, want: "healing"},
		{peers: "a b c", silent: "c", silence: time.Hour, want: "c:7402 is gone, and each of its copies waits for another machine"},
		{peers: "a=e b=w c=n d=e", silent: "c", silence: time.Hour, want: "the zone n is silent"},
		{peers: "a b c d", leaving: "d", want: "draining"},
		{peers: "a=e b=w c=n d=e", leaving: "d", full: "a", want: "a:7402 takes no further copies, since its disk is over 80% full or nearly out of space d:7402 is leaving"},
	} {
		m := must(Config{Dir: ".", Peers: strings.Fields(c.peers), Shards: 12}.complete()).firstMap()
		if c.leaving != "" {
			m = must(m.Remove(withPeerPort(c.leaving)))
		} else if c.zoned != "" {
			m = must(m.SetZone(withPeerPort(c.zoned), "e"))
		}
		view, all := plan.View{Reports: map[int]plan.Report{}, HealAfter: defaultHealAfter}, Replication{}
		unheard := make([]time.Duration, len(m.Machines))
		for number, machine := range m.Machines {
			if machine.Address == withPeerPort(c.silent) {
				unheard[number] = c.silence
			} else {
				view.Reports[number] = plan.Report{Unheard: unheard, Full: machine.Address == withPeerPort(c.full)}
			}
		}
		for _, seats := range m.Seats {
			shard, status := plan.Shard{Seats: seats}, ShardStatus{}
			for seat, number := range seats {
				shard.Current[seat], status.Replicas = unheard[number] == 0, append(status.Replicas, ReplicaStatus{Peer: m.Machines[number].Address})
			}
			view.Shards, all.Shards = append(view.Shards, shard), append(all.Shards, status)
		}
		all.describePlan(m, view)
		if got := fmt.Sprint(all.Notices, all.Moves); !strings.Contains(got, c.want) || c.want == "" && (got != "[] []" || !all.Settled) || c.leaving != "" && all.Settled {
			t.Errorf("%+v: got %s, and settled is %v", c, got, all.Settled)
		}
	}
}

func TestASmallDiskThatIsMostlyFreeTakesNoCopy(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	disks := []replica.Report{{Answered: true, Total: 100 << 20, Used: 10 << 20}, {Answered: true, Total: 100 << 30, Used: 10 << 30}, {Answered: true}}
	if got := m.viewOf(m.ctx, replica.Outlook{Machines: disks}).Reports; !got[0].Full || got[1].Full || got[2].Full {
		t.Errorf("the planner sees %+v", got)
	}
}

func TestAMachineThatReportsItselfStarvedIsRelieved(t *testing.T) {
	t.Parallel()
	const starved = 3
	m := must(Config{Dir: ".", Peers: strings.Fields("a b c d"), Shards: 12}.complete()).firstMap()
	var outlook replica.Outlook
	for range m.Machines {
		outlook.Machines = append(outlook.Machines, replica.Report{Answered: true, Silence: make([]time.Duration, len(m.Machines))})
	}
	for _, seats := range m.Seats {
		shard := replica.Status{Leader: seats[0], Settled: true}
		for seat, machine := range seats {
			shard.Replicas[seat] = replica.Replica{Machine: machine, Phase: core.Current}
		}
		outlook.Shards = append(outlook.Shards, shard)
	}
	in := &Inbox{healAfter: defaultHealAfter}
	for speed, relieved := range map[plan.Speed]bool{plan.Quick: false, plan.Lagging: false, plan.Starved: true} {
		outlook.Machines[starved].Speed = speed
		_, moves := plan.Next(m, in.viewOf(t.Context(), outlook))
		isOther := func(move plan.Move) bool { return move.From != starved || move.Reason != plan.Relieving }
		if len(moves) > 0 != relieved || slices.ContainsFunc(moves, isOther) {
			t.Errorf("at the speed %d, the moves are %+v", speed, moves)
		}
	}
}

func TestAnInboxIsNotSettledWhileANewMachineLacksALink(t *testing.T) {
	t.Parallel()
	m := must(must(Config{Dir: ".", Peers: strings.Fields("a b c"), Shards: 4}.complete()).firstMap().Add("d:7402", ""))
	view, all := plan.View{Reports: map[int]plan.Report{0: {}, 1: {}, 2: {}, 3: {Unheard: []time.Duration{0, 1, 1}}}, HealAfter: defaultHealAfter}, Replication{}
	for _, seats := range m.Seats {
		view.Shards = append(view.Shards, plan.Shard{Seats: seats, Current: [3]bool{true, true, true}})
	}
	if next, _ := plan.Next(m, view); next.Version != m.Version {
		t.Error("it has joined before it can take a copy")
	}
	m.Machines[3].State = plan.Active
	if all.describePlan(m, view); all.Settled || all.Moves != nil || !strings.Contains(fmt.Sprint(all.Notices), "a move waits") {
		t.Errorf("got %+v", all)
	}
}
