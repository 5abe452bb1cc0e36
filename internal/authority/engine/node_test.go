package engine

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost/internal/testkit"
)

// runAt runs a new log with its peer port at address, until the test ends.
func runAt(t *testing.T, address string) *Log {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	l.cfg.Listen = address
	l.Attend(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return l
}

func TestATakenPeerPortCostsOnlyTime(t *testing.T) {
	squatter := testkit.Must(net.Listen("tcp", testkit.ServerAddress()))
	l := runAt(t, squatter.Addr().String())
	<-l.Checked()
	time.Sleep(200 * time.Millisecond)
	squatter.Close()
	testkit.Eventually(t, "the first block", func() bool { return l.Height() > 0 })
}

// Two connections that are joined to each other make a member greet itself.
func TestAMemberOutlivesMeetingItself(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	n := testkit.Must(l.startNode())
	defer n.stop()
	one, other := testkit.Must(net.Dial("tcp", n.inner)), testkit.Must(net.Dial("tcp", n.inner))
	defer one.Close()
	defer other.Close()
	go func() { _, _ = io.Copy(one, other) }()
	_, _ = io.Copy(other, one)
	testkit.Must(0, l.Propose([]byte("a")))
	testkit.Eventually(t, "an entry", func() bool { return l.current() == text("a") })
}

func TestARestartedSignerRefusesAnotherVote(t *testing.T) {
	dir := t.TempDir()
	sign := func(block byte) error {
		l := testkit.Must(openLog(dir, "test"))
		hash := append(make([]byte, 31), block)
		id := cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
		signer := testkit.Must(l.signer())
		return signer.SignVote("test", &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: id})
	}
	if first, other, again := sign(1), sign(2), sign(1); first != nil || other == nil || again != nil {
		t.Errorf("a vote: %v; another: %v; the first again: %v", first, other, again)
	}
}

func TestAnUnreadableWriteAheadLogIsKept(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	testkit.Must(0, testkit.Must(l.openWAL(0)).Stop())
	older := l.walPath() + ".000"
	testkit.Must(0, os.Rename(l.walPath(), older))
	testkit.Must(0, os.Symlink(filepath.Base(l.walPath())+".001", l.walPath()+".001")) // a loop, which cannot be opened
	_, err := l.openWAL(0)
	if _, gone := os.Stat(older); err == nil || gone != nil {
		t.Errorf("marking gave %v, and the file with the mark %v", err, gone)
	}
}

// The engine fails at a write, and then again each time that it replays its log up to there.
func TestADiskThatFailsWhileTheEngineStartsCostsOnlyTime(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	l.cfg.Timeout = 50 * time.Millisecond
	testkit.Must(0, os.Mkdir(l.checkpointPath(), 0o700))
	l.Attend(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(t.Context()) })
	t.Cleanup(running.Wait)
	testkit.Eventually(t, "a failed start", func() bool { return errors.Is(l.Trouble(), errReplay) })
	testkit.Must(0, os.Remove(l.checkpointPath()))
	testkit.Eventually(t, "the first block", func() bool { return l.Height() > 0 })
	testkit.Must(0, l.Propose([]byte("a")))
	testkit.Eventually(t, "an entry", func() bool { return l.current() == text("a") })
}

func TestAFailedStartLeavesNothingRunning(t *testing.T) {
	l := testkit.Must(openLog(t.TempDir(), "test"))
	testkit.Must(0, os.Mkdir(l.checkpointPath(), 0o700))
	first := testkit.Must(l.startNode())
	t.Log(<-first.failures())
	first.stop()
	if _, err := l.startNode(); !errors.Is(err, errReplay) {
		t.Fatalf("the second start gave %v", err)
	}
	testkit.Eventually(t, "the engine's goroutines to end", func() bool {
		var stacks strings.Builder
		testkit.Must(0, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		return !regexp.MustCompile(`cometbft/(consensus|libs/autofile)`).MatchString(stacks.String())
	})
}
