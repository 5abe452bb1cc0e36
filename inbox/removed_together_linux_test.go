package inbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// publishAt makes the address 127.0.0.2 lead to another machine, at the port of a peer.
func publishAt(t *testing.T, peer, machine string, afterCall func()) {
	published := must(net.Listen("tcp", strings.Replace(peer, "127.0.0.1", "127.0.0.2", 1)))
	go func() {
		_ = accept.Serve(t.Context(), published, func(near net.Conn) {
			if far, err := net.Dial("tcp", machine); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				_, _ = io.Copy(near, far)
				afterCall()
			}
		})
	}()
}

func TestARehearsedRestoreTellsTheRealInboxNothing(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	var backup bytes.Buffer
	m.backUpTo(&backup)
	var trial []*Inbox
	var calls atomic.Int64
	peers := peerAddresses(3)
	publishAt(t, peers[1], m.config.Peers[0], func() { calls.Add(1) })
	for number := range peers {
		dir := t.TempDir()
		check(Restore(m.ctx, Config{Dir: dir, Peers: peers}, bytes.NewReader(backup.Bytes())))
		c := settingsIn(dir)
		check(c.keepPeer(number))
		c.Address, c.OwnAddress = "127.0.0.2:1", "trial.test:1"
		trial = append(trial, must(Open(m.ctx, c)))
		defer trial[number].Close()
	}
	m.eventually("the trial to resume", func() bool {
		status, _ := trial[1].Status(m.ctx)
		return status.Held != nil && trial[1].Resume(m.ctx, WentBackSendReplies, status.Held.AsOf) == nil
	})
	before := calls.Load()
	m.eventually("a further call", func() bool { return calls.Load() > before })
	if m.wantHeld(0); m.replicas.Place(1) == "trial.test:1" || trial[1].replicas.Place(0) != "trial.test:1" {
		t.Error("one store has taken the other's machine for its own")
	}
}

// removedFleet returns three present machines, and the settings of three removed ones that have gone back to snapshots.
func removedFleet(t *testing.T) (f *fleet, removed []Config) {
	f = newFleet(t, "", "", "")
	f.hush()
	old := slices.Clone(f.members)
	f.stop(old...)
	var snapshots []func()
	for _, m := range old {
		snapshots = append(snapshots, snapshotOf(t, m.dir))
	}
	f.runAll(old)
	for range 3 {
		f.run(f.add(""))
	}
	f.Inbox = f.members[3].Inbox
	f.remove(old...)
	for _, m := range old {
		f.wantRemoved(m)
	}
	for i, m := range old {
		(&movingInbox{rig: &rig{Inbox: m.Inbox, config: m.settings()}}).changeMachine()
		for shard := range fleetShards {
			check(os.MkdirAll(filepath.Join(m.settings().shardDir(shard), "replica", "state"), 0o700))
		}
		snapshots[i]()
		for shard := range fleetShards { // which a snapshot of the disk has, and their erasing has taken
			check(proof.Anchor(filepath.Join(m.settings().shardDir(shard), "replica")))
		}
		c := m.settings()
		c.Address, c.Peer = "127.0.0.2:1", ""
		removed = append(removed, c)
	}
	return f, removed
}

// wantToLearnOfRemoval fails if the machines confirm a write first, unless they may.
func (f *fleet) wantToLearnOfRemoval(removed []Config, mayServe bool) {
	var again []*Inbox
	for _, c := range removed {
		again = append(again, must(Open(f.ctx, c)))
		defer again[len(again)-1].Close()
	}
	for _, in := range again {
		testkit.Eventually(f.t, "its removal", func() bool {
			if _, err := in.AddToken(in.entitled, "alice", false); err == nil && !mayServe {
				f.t.Fatal("three removed machines confirm a write")
			}
			return in.entitled.Err() != nil
		})
		f.wantError(context.Cause(in.entitled), replica.ErrRemoved)
	}
}

func answerOnceAsAStranger(address string) {
	config := must(message.ServerTLS(keys.Generate()))
	config.NextProtos = nil
	listener := must(tls.Listen("tcp", address, config))
	defer listener.Close()
	conn := must(listener.Accept())
	defer conn.Close()
	_, _ = io.Copy(io.Discard, conn) // the handshake fails
}

func TestRemovedMachinesThatStartFromSnapshotsLearnOfThatAtTheInboxsAddress(t *testing.T) {
	t.Parallel()
	f, removed := removedFleet(t)
	for _, m := range f.members[:3] {
		answerOnceAsAStranger(m.peer) // so that the present machines call there no more
		publishAt(t, m.peer, f.members[3].peer, func() {})
	}
	f.wantToLearnOfRemoval(removed, true)
}

func TestRemovedMachinesThatBootFromSnapshotsAreToldBeforeTheyServe(t *testing.T) {
	t.Parallel()
	f, removed := removedFleet(t)
	for i := range removed {
		removed[i].withoutTokens = false
	}
	f.wantToLearnOfRemoval(removed, false)
}

func TestRemovedMachinesAreStillToldAfterARestore(t *testing.T) {
	t.Parallel()
	f, removed := removedFleet(t)
	present := f.members[3:]
	var backup bytes.Buffer
	(&movingInbox{rig: &rig{Inbox: f.Inbox, ctx: f.ctx, config: present[0].settings()}}).backUpTo(&backup)
	f.stop(present...)
	f.restoreBeside(present, backup.Bytes())
	f.runAll(present)
	for i := range removed {
		removed[i].withoutTokens = false
	}
	f.wantToLearnOfRemoval(removed, false)
}
