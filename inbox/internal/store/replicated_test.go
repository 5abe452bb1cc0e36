package store

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// replicasInPlaceOf returns nothing unless the test is being run again on replicas.
func (p process) replicasInPlaceOf(dbs []kv.DB, options Options) []*Store {
	if !machinetest.Wanted(p.t) {
		return nil
	}
	return openOn(p.t, p.cluster.Start(p.t, len(dbs), testkit.QuietDir), func(int) Options { return options })
}

func openOn(t testing.TB, machines []machinetest.Machine, options func(machine int) Options) (stores []*Store) {
	for i, machine := range machines {
		stores = append(stores, OpenReplicated(machine.Replicas, options(i)))
	}
	t.Cleanup(func() { testkit.Must(0, together(len(stores), func(i int) error { return stores[i].Close() })) })
	for _, store := range stores {
		testkit.Eventually(t, "leaders", func() bool {
			_, err := store.Status(t.Context())
			return err == nil
		})
	}
	return stores
}

// onLeader acts on a stream's shard, wherever that is, until it succeeds.
func (p process) onLeader(id message.StreamID, act func(*shard) error) {
	if p.replicas == nil {
		testkit.Must(0, act(p.shardOf(id)))
		return
	}
	testkit.Eventually(p.t, "a leader", func() bool {
		return slices.ContainsFunc(p.machines, func(machine *Store) bool {
			s, here := machine.replicas.Router.Lead(p.of(id)).Local.(*shard)
			return here && act(s) == nil
		})
	})
}

// These tests do not reach into their database.
func TestTheRulesHoldOnReplicas(t *testing.T) {
	t.Parallel()
	// Each leader counts a claim of a loss anew.
	machinetest.Rerun(t, machinetest.Steady, TestAFileIsFoundByItsContentInAnyPlaceOfAnyStore)
	machinetest.Rerun(t, machinetest.Fickle,
		TestUploadsOfManyStreamsDoNotJamAFullStore,
		TestAConsumerGetsWhatItHasNotAcknowledged,
		TestSkipPassesOnlyWhatHasBeenSaved,
		TestABadStepIsRefused,
		TestConsumersAreBounded,
		TestShardsTakeTurns,
		TestOnlyARefDeletesOrOpensAMessage,
		TestAStreamsPagesGoByRef,
		TestAStreamsFirstKeyAndFileAreRecognisedAfterAnyNumberOfOthers,
		TestATransferWhoseOwnPartIsGoneClaimsNoLoss,
		TestAGapIsTakenOnlyWithAMessageAndWithinBounds,
		TestOnlyWhatASourceReliesOnMakesAMark,
		TestAMessageHasTheSameIDInEveryStoreAndNoOtherHasIt,
		TestANamedMessageKeepsItsIDUnderAnyNumber,
		TestClaimsOfLossesLeaveRoomForOthersToChat,
		TestNoReplyOvertakesOneThatHadNoRoom,
		TestASharedFileLeavesItsRecipientTheLoan,
		TestAKeyStandsForOneContentWhetherOrNotItsReplyIsHeld,
		TestRepliesWithoutKeysPushNoKeyOut,
		TestAFullDatabaseLeavesTheOthersTheirPartOfTheCapacity,
		TestAKeyIsRecognisedForAsLongAsItsReplyIsHeld,
		TestSourcesTogetherKeepToTheCapacity,
		TestRepliesDoNotStopTheirStreamFromSending,
		TestAStreamInUseDoesNotExpire,
		TestASweepReachesEveryPartOfALargeTable,
		TestAnOldStateGetsNoWrongAnswer,
	)
}

func TestATicketStaysUntilItsCallHasReturnedOrItsProcessHasGone(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Steady, func(t *testing.T) {
		p, s := start(t, nil, roomy), newSource(1)
		p.send(s)
		open := p.replicas.tickets[0].issue()
		earlierRuns, anothers := ticket{run: open.run + 1, serial: 9}, ticket{machine: 9, serial: 1}
		for _, k := range []ticket{open, earlierRuns, anothers} {
			p.onLeader(s.id, func(leader *shard) error { return leader.ban(t.Context(), k, s.id, false, nil) })
		}
		testkit.Must(p.reply(s, nil, ""))
		wantRows := func(want int) {
			p.onLeader(s.id, func(leader *shard) error {
				rows, err := leader.db.Scan(t.Context(), in(tableTicket), in(tableTicket).end(), 9)
				if err == nil && len(rows) != want {
					t.Errorf("%d tickets are stored, want %d", len(rows), want)
				}
				return err
			})
		}
		wantRows(4)
		p.pass(0)
		wantRows(3)
		p.replicas.tickets[0].retire(open)
		p.pass(0)
		wantRows(1)
		testkit.Must(0, p.ForgetMachine(t.Context(), 9))
		wantRows(0)
	})
}

// The machines' boot clocks cannot be compared, and the store saves its reading only once in ten minutes.
func TestTheRetentionIsNeitherLateNorEarlyAfterAFailover(t *testing.T) {
	t.Parallel()
	for _, othersAhead := range []time.Duration{0, 48 * time.Hour} {
		p, system := process{t: t, passed: new(atomic.Int64), cluster: new(machinetest.Cluster)}, SystemClocks()
		machines, limits, began := p.cluster.Start(t, 1, testkit.QuietDir), roomy, time.Now().Truncate(time.Hour)
		limits.Retention, limits.TimeStep = time.Hour, 10*time.Minute
		uptime := func() time.Duration { return system.Uptime() + time.Duration(p.passed.Load()) }
		var ahead atomic.Int64
		p.machines = openOn(t, machines, func(machine int) Options {
			return Options{Limits: limits, Logger: slog.New(slog.DiscardHandler), Clocks: Clocks{
				Now: func() time.Time { return began.Add(uptime() + time.Duration(ahead.Load())) }, Uptime: uptime,
				Boot: func() Boot { return Boot{[16]byte{byte(machine)}, uptime() + time.Duration(machine)*time.Hour} },
			}}
		})
		p.Store = p.machines[0]
		s := newSource(1)
		p.send(s, []byte("tip"))
		p.pass(0)
		p.pass(8 * time.Minute)
		for _, machine := range p.machines { // each has then heard of the reading
			testkit.Must(machine.Status(t.Context()))
		}
		first := slices.IndexFunc(p.machines, func(m *Store) bool { return m.replicas.Router.Lead(0).Local != nil })
		testkit.Must(0, p.machines[max(first, 1)].Close())
		p.machines = slices.Delete(slices.Clone(p.machines), max(first, 1), max(first, 1)+1)
		ahead.Store(int64(othersAhead))
		p.status()
		if p.pass(59 * time.Minute); len(p.entries()) != 1 {
			t.Errorf("with clocks %v ahead, the message went early", othersAhead)
		}
		if p.pass(4 * time.Minute); len(p.entries()) != 0 {
			t.Errorf("with clocks %v ahead, the message is late", othersAhead)
		}
	}
}

func TestAMessageThatALostLeaderSavedIsNeverRefused(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Fickle, func(t *testing.T) {
		p, s := start(t, nil, roomy), newSource(1)
		attempts := 0
		beforeEachAttempt := WithCaller(t.Context(), func() bool {
			if attempts++; attempts == 2 {
				testkit.Must(0, p.Ban(t.Context(), s.id, true))
			}
			return false
		})
		if outcome, err := p.Append(beforeEachAttempt, s.batch([]byte("tip"))); !errors.Is(err, kv.ErrUnavailable) || len(p.entries()) != 1 {
			t.Errorf("got %q and %v", outcome.Refusal, err)
		}
	})
}

func TestARepeatedBatchWithoutMessagesHearsOfABanAtOnce(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Fickle, func(t *testing.T) {
		p, s := start(t, nil, roomy), newSource(1)
		hello, attempts := s.batch(), 0
		hello.First = true
		beforeEachAttempt := WithCaller(t.Context(), func() bool {
			if attempts++; attempts == 2 {
				testkit.Must(0, p.Ban(t.Context(), s.id, true))
			}
			return false
		})
		if outcome, err := p.Append(beforeEachAttempt, hello); err != nil || outcome.Refusal != message.ErrBanned {
			t.Errorf("after %d attempts, got %q and %v", attempts, outcome.Refusal, err)
		}
	})
}

func TestShardsOnOtherMachinesDoNotShrinkACommit(t *testing.T) {
	among := func(shards uint8) int {
		s := shard{ordinal: ordinal{Count: shards}, common: &common{replicas: &replicas{Replicas: route.Replicas{Held: func() int { return 3 }}}}}
		return s.part(groupBytes)
	}
	if among(MaxShards) != among(3) {
		t.Errorf("a commit takes %d bytes, and %d on three machines", among(MaxShards), among(3))
	}
}
