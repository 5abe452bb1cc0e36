package inbox

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/testkit"
)

func TestAPeerStopsTheLoneInboxThatAnEarlyBackupMakes(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Listen: testkit.ServerAddress()})
	backup, peers, lost := m.backUpAndStop(), peerAddresses(3), t.TempDir()
	host, _, _ := net.SplitHostPort(peers[1])
	peers[1] = strings.Replace(peers[1], host, "127.0.0.254", 1)
	check(Grow(m.ctx, m.config.Dir, peers))
	check(errors.Join(m.restoreIn(lost, "", backup), m.restoreIn(m.config.Dir, "", backup)))
	lone, ended := must(Open(m.ctx, settingsIn(lost))), make(chan error, 1)
	defer lone.Close()
	listener := must(net.Listen("tcp", settingsIn(m.config.Dir).addressOfPeer(1)))
	if lone.hearsOfGrowth(make([]byte, 32)) || lone.entitled.Err() != nil {
		t.Fatal("a stranger has stopped it")
	}
	go func() { ended <- lone.Serve(listener) }()
	m.startAll()
	m.eventually("the lone inbox to stop", func() bool { return len(ended) > 0 })
	m.wantError(<-ended, errOutgrown)
	check(lone.Close())
	wantRefusal(t, settingsIn(lost), "has grown")
	check(os.Remove(filepath.Join(lost, presumedFile)))
	check(must(Open(m.ctx, settingsIn(lost))).Close())
}

// grownAndRestored returns a stopped inbox that has grown, and the held inbox that its early backup makes on a new machine.
func grownAndRestored(t *testing.T, address string) (*movingInbox, *rig) {
	m := newMovingInbox(t, InitOptions{})
	return m, m.growAndRestore(m.backUpAndStop(), address)
}

func (m *movingInbox) growAndRestore(early []byte, address string) *rig {
	dir := m.t.TempDir()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	check(Restore(m.ctx, Config{Dir: dir, Alone: true}, bytes.NewReader(early)))
	c := settingsIn(dir)
	c.Address = address
	second := &rig{Inbox: must(Open(m.ctx, c)), t: m.t, ctx: m.ctx, config: c}
	m.t.Cleanup(func() { _ = second.Close() })
	return second
}

func TestAnEarlyBackupDoesNotResumeWhileAnotherMachineHasTheAddress(t *testing.T) {
	t.Parallel()
	address := testkit.ServerAddress()
	m, second := grownAndRestored(t, address)
	m.runAll()
	peers := must(net.Listen("tcp", address))
	go func() { _ = m.Serve(peers) }()
	m.wantError(second.resumeAs(WentBackSendReplies), errNotAlone)
	second.wantHeld(Restored)

	m.stopAll()
	_ = peers.Close() // unless its inbox has
	own := must(net.Listen("tcp", address))
	go func() { _ = second.Serve(own) }()
	check(second.resumeAs(WentBackSendReplies))
}

func TestPeersStopALoneInboxToWhichTheAddressHasMoved(t *testing.T) {
	t.Parallel()
	address := testkit.ServerAddress()
	m, second := grownAndRestored(t, address)
	own, ended := must(net.Listen("tcp", address)), make(chan error, 1)
	go func() { ended <- second.Serve(own) }()
	m.openPeersAt(address)
	m.eventually("the lone inbox to stop", func() bool { return len(ended) > 0 })
	m.wantError(<-ended, errOutgrown)
}

func TestPeersThatWereOnceRestoredStopALoneInboxBeforeTheirNextReceipt(t *testing.T) {
	t.Parallel()
	address, m := testkit.ServerAddress(), newQuietInbox(t, InitOptions{})
	m.stopSources()
	early := m.backUpAndStop()
	check(m.restore(m.config, bytes.NewReader(early)))
	m.runAll()
	source := m.source()
	check(errors.Join(m.send(source, "tip"), source.Close()))
	m.eventually("a note of that receipt", func() bool { return m.isNoRehearsal(false) })
	m.stopAll()
	second := m.growAndRestore(early, address)
	own, ended := must(net.Listen("tcp", address)), make(chan error, 1)
	go func() { ended <- second.Serve(own) }()
	m.openPeersAt(address)
	m.eventually("the lone inbox to stop", func() bool { return len(ended) > 0 })
	m.wantError(<-ended, errOutgrown)
}

func TestATrialOnOtherMachinesStopsNoInboxThatWasOnceRestored(t *testing.T) {
	t.Parallel()
	address := testkit.ServerAddress()
	m, real := grownAndRestored(t, address)
	own := must(net.Listen("tcp", address))
	go func() { _ = real.Serve(own) }()
	check(real.resumeAs(WentBackSendReplies))
	var backup bytes.Buffer
	(&movingInbox{rig: real}).backUpTo(&backup)
	m.config.Dir = t.TempDir()
	check(Restore(m.ctx, Config{Dir: m.config.Dir, Alone: true}, &backup))
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	trial := m.openPeersAt(address)[0]
	var status Status
	m.eventually("a hold", func() bool { status, _ = trial.Status(m.ctx); return status.Held != nil })
	if !pause.For(real.entitled, 3*tellEvery) {
		t.Fatal("a held trial has stopped the real inbox")
	}
	if check(trial.Resume(m.ctx, WentBackSendReplies, status.Held.AsOf)); !pause.For(real.entitled, 3*tellEvery) {
		t.Fatal("a trial that has served no source has stopped the real inbox")
	}
}

// openPeersAt starts the machines of a folder that has just grown, with another address for the inbox.
func (m *movingInbox) openPeersAt(address string) (peers []*Inbox) {
	m.config = settingsIn(m.config.Dir)
	m.addMachines()
	for _, p := range m.machines {
		c := settingsIn(p.config.Dir)
		c.Address = address
		in := must(Open(m.ctx, c))
		m.t.Cleanup(func() { _ = in.Close() })
		peers = append(peers, in)
	}
	return peers
}
