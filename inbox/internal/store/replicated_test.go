package store

import (
	"slices"
	"testing"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// replicasInPlaceOf returns nothing unless the test is being run again on replicas.
func (p process) replicasInPlaceOf(dbs []kv.DB, options Options) []*Store {
	if !machinetest.Wanted(p.t) {
		return nil
	}
	return openOn(p.t, p.cluster.Start(p.t, len(dbs)), func(int) Options { return options })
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
		TestAStoreSaysWhatItNoLongerRecognises,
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
		TestLanesTogetherKeepToTheCapacity,
		TestRepliesDoNotStopTheirStreamFromSending,
		TestAStreamInUseDoesNotExpire,
		TestASweepReachesEveryPartOfALargeTable,
		TestAnOldStateGetsNoWrongAnswer,
	)
}
