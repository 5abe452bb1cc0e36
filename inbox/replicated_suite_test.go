package inbox

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// engines returns one for each of a rig's machines.
func (r *rig) engines() (engines []engine) {
	if !machinetest.Wanted(r.t) {
		return []engine{{dbs: r.databases()}}
	}
	check(closeAll(r.databases()))
	machines, leaders := r.cluster.Start(r.t, len(r.databases()), testkit.QuietDir), []kv.DB{}
	for shard := range r.databases() {
		leaders = append(leaders, leadersRows{rig: r, machines: machines, shard: shard})
	}
	r.db = spread{leaders[0], leaders}
	for _, machine := range machines {
		engines = append(engines, engine{host: machine.Host, replicas: machine.Replicas})
	}
	return engines
}

// leadersRows can only scan.
type leadersRows struct {
	kv.DB
	rig      *rig
	machines []machinetest.Machine
	shard    int
}

func (l leadersRows) Scan(ctx context.Context, from, to []byte, limit int) (rows []kv.Pair, err error) {
	l.rig.eventually("a leader", func() bool {
		return slices.ContainsFunc(l.machines[1:], func(m machinetest.Machine) bool {
			rows, err = m.Host.Group(l.shard).DB().Scan(ctx, from, to, limit)
			return err == nil
		})
	})
	return rows, nil
}

func TestSourcesAndServicesGetTheSameFromReplicas(t *testing.T) {
	t.Parallel()
	// These need a leader that lasts, to count new streams, to get a refusal through, and to miss no event.
	machinetest.Rerun(t, machinetest.Steady,
		TestNewStreamsPayInAFloodAndOthersDoNot,
		TestWhatIsRefusedDoesNotArriveLate,
		theSuitesEvents,
	)
	machinetest.Rerun(t, machinetest.Fickle,
		TestAnInboxFullOfSilentConnectionsLetsANewcomerIn,
		TestCloseEndsAFileThatHasStalled,
		TestAFullAPIMakesRoomOrSaysSo,
		TestSlowCallersShareTheMemoryForPages,
		TestAPIRefusals,
		TestMetrics,
		TestOnlyAReaderThatIsBehindStopsTheBeat,
		TestAPlaceOrANumberAloneIsRefused,
		TestAStepThatIsNotUnderstoodDoesNothing,
		TestCallersThatWaitHoldNoMemoryForPages,
		TestAFileIsOfferedWithItsDigestOrWithNone,
		TestAnInboxSkipsWhatALaterSourceAdds,
		TestAHelloIsGoodForOneConnectionOnly,
		TestALateCopyOfAFileIsNotSavedAgain,
		TestHalvesOfLargeMessagesHoldUpNothing,
		TestStalledUploadsHoldUpNobody,
		TestSourcesThatDoNotReadHoldUpNobodysReplies,
		TestAnAuthoritysProbeIsAnsweredWithinItsLimit,
		TestTheAPIRefusesWhatTheManualRefuses,
		TestARemoteStoresNoFileThatDiffersFromItsSize,
		TestAMarkPrecedesWhateverDependsOnIt,
		TestRepliesAreReadOnlyForAConnectionWhoseMarksAreKnown,
		TestARefusalFollowsRepliesToEarlyData,
		TestASourceThatStallsInABacklogHoldsOnePiece,
		TestACallerMayChangeTheBodiesThatItIsGiven,
		TestStreamsFollowAChangeOfAddress,
		TestBadInputIsRefusedByName,
		TestFlightsAndRecordSizes,
		TestAFileForFiftyStreamsIsStoredOnce,
		TestWhatOthersSendASourceDoesNotStopItFromSending,
		TestContentThatCannotBeReadIsNotSaved,
		TestTransfersTakeTurns,
		TestUploadsThatWaitForTheirContentLetOthersPass,
		theSuite,
		TestAWholeDownloadIsNeverCalledRemoved,
		TestADownloadThatWasWholeButUnconfirmedIsTakenAtTheNextTry,
		TestABanOrAWithdrawalEndsADownload,
		TestNamesAndKeysThatAreNotUTF8AreKeptOrRefused,
		TestKeysThatWouldDecodeAlikeAreRefused,
	)
}

func theSuite(t *testing.T) {
	for _, test := range suite {
		open := onDisk(vfs.NewMem())
		if test.name == "RepliesToManyAndEvents" {
			continue
		} else if test.config.Capacity == 0 { // as in TestSeveralDatabases
			open = spreadOver(open, onDisk(vfs.NewMem()))
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.run(t, newRig(t, open, test.config))
		})
	}
}

func theSuitesEvents(t *testing.T) {
	testRepliesToManyAndEvents(t, newRig(t, onDisk(vfs.NewMem()), Config{}))
}
