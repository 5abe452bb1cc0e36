package engine

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/testkit"
)

func records(messages ...cmtconsensus.WALMessage) []byte {
	var out bytes.Buffer
	for _, message := range messages {
		testkit.Must(0, encodeRecord(&out, message))
	}
	return out.Bytes()
}

func step(name string) cmtconsensus.WALMessage {
	return types.EventDataRoundState{Height: 8, Step: name}
}

// replayed returns the names of the steps that a start after height 7 replays.
func replayed(l *Log) (names []string) {
	w := testkit.Must(l.openWAL(7))
	defer func() { _ = w.Stop() }()
	rest, _, _ := w.SearchForEndHeight(7, nil)
	decoder := cmtconsensus.NewWALDecoder(rest)
	for {
		record, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			return names
		}
		names = append(names, testkit.Must(record, err).Msg.(types.EventDataRoundState).Step)
	}
}

// Earlier releases rotated the log in mid-height, and a crash can tear its last record.
func TestTheWriteAheadLogKeepsAllWholeRecordsOfTheOpenHeight(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	torn := records(step("c"), step("torn"))
	testkit.Must(0, os.MkdirAll(filepath.Dir(l.walPath()), 0o700))
	testkit.Must(0, os.WriteFile(l.walPath()+".004", records(step("old"), cmtconsensus.EndHeightMessage{Height: 7}, step("a"), step("b")), 0o600))
	testkit.Must(0, os.WriteFile(l.walPath(), torn[:len(torn)-3], 0o600))
	w := testkit.Must(l.openWAL(7))
	testkit.Must(0, w.WriteSync(step("d")))
	testkit.Must(0, w.Stop())
	if got := replayed(l); !slices.Equal(got, []string{"a", "b", "c", "d"}) || len(testkit.Must(os.ReadDir(filepath.Dir(l.walPath())))) != 1 {
		t.Errorf("it replays %q", got)
	}
}

// Starting afresh at the end of a height is all the rotation that there is.
func TestADiskThatFailsAsTheLogStartsAfreshIsOnlyAnError(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	w, folder := testkit.Must(l.openWAL(7)), filepath.Dir(l.walPath())
	testkit.Must(0, w.WriteSync(step("a")))
	testkit.Must(0, os.Rename(folder, folder+".away"))
	testkit.Must(0, os.WriteFile(folder, nil, 0o600)) // which fails every write, even for root
	if ending, next := w.WriteSync(cmtconsensus.EndHeightMessage{Height: 8}), w.Write(step("b")); ending == nil || next == nil {
		t.Errorf("the end of the height gave %v, and the next write %v", ending, next)
	}
	testkit.Must(0, os.Remove(folder))
	testkit.Must(0, os.Rename(folder+".away", folder))
	if got := replayed(l); !slices.Equal(got, []string{"a"}) {
		t.Errorf("it replays %q", got)
	}
}

func TestStartingAndStoppingTheEngineLeavesNoGoroutine(t *testing.T) {
	l, before := testkit.Must(openLog(t.TempDir(), "test")), runtime.NumGoroutine()
	for range 20 {
		testkit.Must(l.startNode()).stop()
	}
	testkit.Eventually(t, "the goroutines to end", func() bool { return runtime.NumGoroutine() <= before+5 })
}

func FuzzWriteAheadLog(f *testing.F) {
	f.Add(records(cmtconsensus.EndHeightMessage{Height: 7}, step("a")))
	f.Fuzz(func(t *testing.T, data []byte) {
		kept := recordsAfter(data, 7)
		if again := recordsAfter(append(records(cmtconsensus.EndHeightMessage{Height: 7}), kept...), 7); !bytes.Equal(again, kept) {
			t.Fatal("a second start would replay something else")
		}
	})
}

// stubborn stands for a program that cannot apply what another release has agreed to.
type stubborn struct{ text }

func (stubborn) Next([]byte) (State, error) { return nil, errors.ErrUnsupported }

func TestABlockThatCannotBeAppliedLeavesTheCheckpointAlone(t *testing.T) {
	ahead := commit(t, t.TempDir(), "a").newest()
	l := testkit.Must(openLog(t.TempDir(), "test"))
	l.replica, l.state = testkit.Must(l.newReplica(ahead.engine)), stubborn{}
	if _, err := l.checkpointAfter(ahead.block, ahead.commit); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("it would save the block: %v", err)
	}
}
