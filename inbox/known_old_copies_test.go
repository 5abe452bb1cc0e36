//go:build knownbugs

package inbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// withOldCopies returns three stopped machines that have served since each copy of their stores was made.
func withOldCopies(t *testing.T, names ...string) *movingInbox {
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.stopSources()
	for _, name := range names {
		m.stopAll()
		for _, p := range m.machines {
			check(os.CopyFS(filepath.Join(p.config.Dir, name), os.DirFS(filepath.Join(p.config.Dir, storeDir))))
		}
		m.runWithTokens()
	}
	m.stopAll()
	return m
}

// runHeld starts the machines a few times, so that their store's terms are the highest.
func (m *movingInbox) runHeld() {
	for range 4 {
		m.runWithTokens()
		m.wantHeld(WentBack)
		m.stopAll()
	}
}

func TestKnownBugASecondOldCopyHoldsTheLatest(t *testing.T) {
	m := withOldCopies(t, "first", "second")
	m.exchange("latest", "first")
	m.runHeld()
	m.exchange("first", "second")
	m.runHeld()
	m.exchange("second", "latest")
	m.runWithTokens()
	m.wantHeld(0)
}

// restartOn gives one machine another store while the others run.
func (m *movingInbox) restartOn(p *peerRig, name string) {
	check(p.Close())
	(&movingInbox{machines: []*peerRig{p}}).exchange("aside", name)
	p.run()
	m.eventually("it to be current, or to halt", func() bool {
		status, err := m.Replicas(m.ctx)
		return err == nil && (len(status.Problems) == 0 || strings.Contains(fmt.Sprint(status.Problems), "halted"))
	})
}

func TestKnownBugAHeldCopyOverwritesTheLatest(t *testing.T) {
	m := withOldCopies(t, "copy")
	m.exchange("latest", "copy")
	m.runHeld()
	m.runWithTokens()
	if m.restartOn(m.machines[2], "latest"); len(must(m.Replicas(m.ctx)).Problems) == 0 {
		t.Error("a disk with later commits has been refilled from the held copy")
	}
}

func TestKnownBugAnAbandonedDiskHoldsAResumedInbox(t *testing.T) {
	m := withOldCopies(t, "copy")
	m.exchange("abandoned", "copy")
	m.runWithTokens()
	m.wantHeld(WentBack)
	check(m.resumeAs(WentBackSendReplies))
	m.restartOn(m.machines[2], "abandoned")
	for range 50 {
		m.wantHeld(0)
		time.Sleep(100 * time.Millisecond)
	}
}
