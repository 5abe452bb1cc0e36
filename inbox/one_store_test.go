package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// exchange moves every machine's store to one name, and the one of another name, if any, into its place.
func (m *movingInbox) exchange(to, from string) {
	for _, p := range m.machines {
		dir := p.config.Dir
		if check(os.Rename(filepath.Join(dir, storeDir), filepath.Join(dir, to))); from != "" {
			check(os.Rename(filepath.Join(dir, from), filepath.Join(dir, storeDir)))
		}
	}
}

func (m *movingInbox) restoreAll(backup []byte) {
	for _, p := range m.machines {
		check(Restore(m.ctx, settingsIn(p.config.Dir), bytes.NewReader(backup)))
	}
}

// runWithTokens starts the machines as if none had rebooted.
func (m *movingInbox) runWithTokens() {
	for _, p := range m.machines {
		p.config.withoutTokens = false
		p.run()
	}
	m.eventually("all to be current", func() bool { return len(must(m.Replicas(m.ctx)).Problems) == 0 })
}

func TestAReplacedStoreIsHeldOnceItsSuccessorHasServed(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.stopSources()
	backup := m.backUpAndStop()
	m.exchange("store.old", "")
	m.restoreAll(backup)
	m.runAsFound()
	check(m.resumeAs(WentBackSendReplies))
	m.stopAll()
	m.exchange("restored", "store.old")
	for _, p := range m.machines[:2] { // so that only the third can tell them
		check(os.Remove((&movingInbox{rig: p.rig}).lastingCounts()))
	}
	m.runAsFound()
	m.wantHeld(WentBack)
	m.stopAll()
	m.exchange("store.old", "restored")
	m.runAsFound()
	m.wantHeld(0)
}

func TestAStoreThatWasOnlyHeldLeavesNothingAgainstTheLatest(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{0, 3} {
		m := newMovingInbox(t, InitOptions{Peers: peerAddresses(peers), Shards: 2})
		m.stopSources()
		backup := m.backUpAndStop()
		m.exchange("store.old", "")
		m.restoreAll(backup)
		for range 3 { // so that its terms are the higher
			m.runWithTokens()
			m.stopAll()
		}
		m.runWithTokens()
		horizon := must(get[map[string]string](m.ctx, m.remote(), "horizon"))["horizon"]
		m.stopAll()
		m.exchange("restored", "store.old")
		m.runWithTokens()
		service := m.remote()
		check(service.horizon.Take(horizon))
		_, err := service.Next(m.ctx, "desk", Step{})
		m.wantHeld(0)
		check(err)
	}
}

func TestAnOldCopyOfTheReplicasCountsAgainstTheLatestOnlyOnceItIsResumed(t *testing.T) {
	t.Parallel()
	for resumed, want := range map[bool]Cause{false: 0, true: WentBack} {
		m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
		m.stopSources()
		m.stopAll()
		for _, p := range m.machines {
			check(os.CopyFS(filepath.Join(p.config.Dir, "copy"), os.DirFS(filepath.Join(p.config.Dir, storeDir))))
		}
		m.runWithTokens()
		m.stopAll()
		m.exchange("store.old", "copy")
		for range 3 { // so that its terms are the higher
			m.runWithTokens()
			m.wantHeld(WentBack)
			m.stopAll()
		}
		if resumed {
			m.runWithTokens()
			check(m.resumeAs(WentBackSendReplies))
			m.stopAll()
		}
		m.exchange("copy", "store.old")
		m.runWithTokens()
		m.wantHeld(want)
	}
}

func TestAHoldThatComesBackSparesNoReply(t *testing.T) {
	t.Parallel()
	for _, byBackup := range []bool{true, false} {
		m := newMovingInbox(t, InitOptions{})
		m.stopSources()
		asker, first := m.asker(), m.backUpAndStop()
		m.exchange("store.old", "")
		m.restoreAll(first)
		m.runAsFound()
		ended, ref := must(m.Status(m.ctx)).Held.AsOf, m.postMany(asker.ID(), 1, "Meet me at the station.")[0]
		second, goBack := m.backUpAndStop(), snapshotOf(t, m.config.Dir)
		m.runAsFound()
		check(errors.Join(m.Resume(m.ctx, WentBackSendReplies, ended), m.Withdraw(m.ctx, asker.ID(), ref)))
		if m.stopAll(); byBackup {
			m.changeMachine()
			m.exchange("store.later", "")
			m.restoreAll(second)
		} else {
			goBack()
		}
		m.runAsFound()
		m.wantError(m.Resume(m.ctx, WentBackSendReplies, ended), ErrOutdated)
		m.postMany(asker.ID(), 1, "Do not come.")
		m.stopAll() // which begins no further hold
		m.runAsFound()
		check(m.resumeAs(WentBackWithdrawReplies))
		if got := m.takeAll(m.resume(asker)); !slices.Equal(got, []string{"-", "Do not come."}) {
			t.Errorf("the source is given %q", got)
		}
	}
}

func TestResumingWithdrawsNoNote(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	must(m.remote().Reply(m.ctx, NotesStream, []byte("a hand-over"), "key"))
	check(m.store.Hold(m.ctx, WentBack))
	check(m.resumeAs(WentBackWithdrawReplies))
	if notes := must(m.Replies(m.ctx, NotesStream, 0, 0)); len(notes) != 1 || string(notes[0].Body) != "a hand-over" {
		t.Errorf("the notes are %+v", notes)
	}
}

func TestASpareAndItsInboxTakeNoneOfEachOthersCalls(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	asker, dir := m.asker(), t.TempDir()
	var backup bytes.Buffer
	m.backUpTo(&backup)
	check(Restore(m.ctx, Config{Dir: dir, Alone: true}, &backup))
	spare := must(Open(m.ctx, settingsIn(dir)))
	defer spare.Close()
	reply := func(to *Inbox, own, caller Config) error {
		api := httptest.NewServer(to.Handler(must(own.token())))
		defer api.Close()
		caller.API = api.Listener.Addr().String()
		_, err := must(Connect(caller)).Reply(m.despiteHolds(), asker.ID(), []byte("hello"), testkit.NewKey())
		return err
	}
	m.wantError(reply(spare, settingsIn(dir), m.config), ErrHeld)
	if reply(m.Inbox, m.config, settingsIn(dir)) == nil {
		t.Error("the inbox takes the spare's call")
	}
	check(reply(spare, settingsIn(dir), settingsIn(dir)))
	check(spare.Resume(m.ctx, WentBackSendReplies, must(spare.Status(m.ctx)).Held.AsOf)) // so it was a lost folder after all
	check(reply(spare, settingsIn(dir), m.config))
}

func TestARestoreDeletesNoPartOfAStore(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.sendRound()
	backup, dir := m.backUpAndStop(), m.config.shardDir(0)
	inner := filepath.Join(dir, embedded.ReplicaFolder)
	wantRefusal := func() { m.wantError(Restore(m.ctx, m.config, bytes.NewReader(backup)), ErrHasStore) }
	check(os.MkdirAll(filepath.Join(inner, "state"), 0o700)) // as a killed grow leaves it
	wantRefusal()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	m.config = settingsIn(m.config.Dir)
	check(os.RemoveAll(filepath.Join(inner, "state"))) // its log may have all of the latest messages
	wantRefusal()
	check(errors.Join(os.Remove(filepath.Join(inner, "log")), os.WriteFile(filepath.Join(inner, "log.new"), []byte("a text"), 0o600)))
	m.restoreAll(backup)
	if aside := m.config.StoresAside(); len(aside) != 1 || !exists(aside[0], embedded.ReplicaFolder, "log.new") {
		t.Errorf("it has set aside %q", aside)
	}
}

// replacedFleet is stopped. Its fourth machine has taken the place of the third, which has missed that.
func replacedFleet(t *testing.T) (f *fleet, present []*member, backup []byte) {
	f = newFleet(t, "", "", "")
	f.run(f.add(""))
	f.settle()
	f.stop(f.members[2])
	f.remove(f.members[2])
	f.await("three machines", func(all Replication) bool { return all.Settled && len(all.Machines) == 3 })
	f.hush()
	var made bytes.Buffer
	(&movingInbox{rig: &rig{Inbox: f.Inbox, ctx: f.ctx, config: f.members[0].settings()}}).backUpTo(&made)
	present = []*member{f.members[0], f.members[1], f.members[3]}
	f.stop(present...)
	return f, present, made.Bytes()
}

// restoreBeside leaves the old store in store.old.
func (f *fleet) restoreBeside(present []*member, backup []byte) {
	for _, m := range present {
		check(m.settings().replaceSettings(fmt.Appendf(nil, "peers = %s\n", quote([]string{present[0].peer, present[1].peer, present[2].peer})), "peers"))
		check(os.Rename(filepath.Join(m.dir, storeDir), filepath.Join(m.dir, "store.old")))
		check(Restore(f.ctx, m.settings(), bytes.NewReader(backup)))
	}
}

func (f *fleet) runAll(members []*member) {
	for _, m := range members {
		f.run(m)
	}
	f.Inbox = members[0].Inbox
	f.settle()
}

func TestAStoreComesBackWithItsMap(t *testing.T) {
	t.Parallel()
	f, present, backup := replacedFleet(t)
	check(os.Remove(filepath.Join(present[2].dir, storesMapFile))) // which an earlier release did not keep
	f.restoreBeside(present, backup)
	f.runAll(present)
	check(f.SetPeerZone(f.ctx, present[0].peer, "east")) // so that it has a map too
	f.stop(present...)
	for _, m := range present {
		moveAside(m.dir)
		check(os.Rename(filepath.Join(m.dir, "store.old"), filepath.Join(m.dir, storeDir)))
	}
	f.runAll(present)
	f.wantAllSaved()
}

func TestARefilledMachineTakesNoMapOfAReplacedStore(t *testing.T) {
	t.Parallel()
	f, present, backup := replacedFleet(t)
	f.restoreBeside(present, backup)
	f.runAll(present)
	refilled, stray := present[1], f.members[2]
	f.stop(refilled)
	moveAside(refilled.dir)
	f.run(stray)
	f.run(refilled)
	f.settle()
	f.eventually("the stray machine to be refused", func() bool { return stray.blames(refilled, "refuses the other's map") })
	if !must(refilled.settings().chart()).IsFirst() {
		t.Error("it has taken the map")
	}
}

func TestTwoMachinesThatMissedARestoreGiveAnEmptyOneNoMap(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "")
	f.run(f.add(""))
	f.run(f.add(""))
	f.settle()
	stale, present := f.members[1:3], []*member{f.members[0], f.members[3], f.members[4]}
	for i, m := range stale {
		f.stop(m)
		f.remove(m)
		f.await("one machine fewer", func(all Replication) bool { return all.Settled && len(all.Machines) == 4-i })
	}
	f.hush()
	var backup bytes.Buffer
	(&movingInbox{rig: &rig{Inbox: f.Inbox, ctx: f.ctx, config: present[0].settings()}}).backUpTo(&backup)
	f.stop(present...)
	f.restoreBeside(present, backup.Bytes())
	f.runAll(present)
	refilled := present[1]
	f.stop(refilled)
	moveAside(refilled.dir)
	for _, m := range stale {
		f.run(m)
	}
	f.run(refilled)
	for _, m := range stale {
		f.eventually("the empty machine to have heard its map", func() bool {
			return !refilled.replicas.Chart().IsFirst() || m.blames(refilled, "runs as another peer")
		})
	}
	if !refilled.replicas.Chart().IsFirst() {
		t.Error("an empty machine has taken the replaced store's map")
	}
}

func (m *member) blames(other *member, cause string) bool {
	return slices.ContainsFunc(must(m.Replicas(m.Inbox.ctx)).Problems, func(p Problem) bool {
		return strings.Contains(p.What+p.Cause, other.peer) && strings.Contains(p.Cause, cause)
	})
}

func TestAGrownFolderReplacesAnEarlierMap(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.stopAll()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	m.addMachines()
	for _, p := range m.machines[1:] {
		earlier := replica.FirstChart(p.config.firstMap())
		earlier.Map, earlier.Origins = must(earlier.Add(testkit.ServerAddress(), "")), []uint64{7, 8}
		check(os.WriteFile(filepath.Join(p.config.Dir, mapFile), earlier.Encode(), 0o600))
	}
	m.handFolderOver()
	m.startAll()
	if m.sendRound(); m.replicas.Map().Version != 1 {
		t.Error("it has the earlier map")
	}
}

func TestTwoRestoredReplicasBeginWithoutTheThird(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	backup := m.backUpAndStop()
	m.exchange("store.old", "")
	m.restoreAll(backup)
	for _, p := range m.machines[:2] {
		p.run()
	}
	m.eventually("a hold", func() bool { status, _ := m.Status(m.ctx); return status.Held != nil })
	check(m.resumeAs(WentBackSendReplies))
	m.answerRound()
	m.machines[2].run()
	m.eventually("the third to catch up", func() bool { return len(must(m.Replicas(m.ctx)).Problems) == 0 })
	m.wantHeld(0)
}

func TestAStoppedBackupLeavesOutOnlyWhatIsDamaged(t *testing.T) {
	t.Parallel()
	m, spoilt := newMovingInbox(t, InitOptions{Shards: 2}), noise(3*message.ChunkSize)
	m.sendRound()
	check(m.sources[0].Attach(m.ctx, file("minutes", spoilt, "key")))
	ref := must(m.ReadStream(m.ctx, m.sources[0].State().ID(), Ref{}, 0))[1].Ref
	damaged := ShardOf(m.sources[0].State().ID(), 2) - 1
	m.stopAll()
	check(testkit.Damage(filepath.Join(m.config.shardDir(damaged), "PIECES"), spoilt[message.ChunkSize:][:32]))
	for shard := range 2 {
		check(replica.Convert(vfs.Default, m.config.shardDir(shard), 7, m.config.Logger))
	}
	m.config.Peers = peerAddresses(3)
	wantRead := func(named string, shards ...int) {
		var backup bytes.Buffer
		err, dir := BackupStopped(m.ctx, m.config, &backup), t.TempDir()
		m.wantError(err, ErrDamageLeftOut)
		wantNamed(t, named, err)
		check(Restore(m.ctx, Config{Dir: dir, Alone: true}, &backup))
		spare := must(Open(m.ctx, settingsIn(dir)))
		defer spare.Close()
		for _, source := range m.sources {
			id := source.State().ID()
			if texts, _ := spare.ReadStream(m.ctx, id, Ref{}, 1); len(texts) != oneIf(slices.Contains(shards, ShardOf(id, 2)-1)) {
				t.Errorf("a stream of shard %d has %d texts", ShardOf(id, 2), len(texts))
			}
		}
	}
	wantRead("message "+ref.Short().String(), 0, 1)
	check(os.Truncate(filepath.Join(m.config.shardDir(damaged), embedded.ReplicaFolder, "log"), 9))
	wantRead(fmt.Sprintf("shard %d is empty", damaged+1), 1-damaged)
}

func TestNoInboxStartsDuringARestoreNorARestoreBesideAnInbox(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	backup := m.backUpAndStop()
	m.exchange("store.old", "")
	half := bytes.Index(backup, []byte("pages/2/0"))
	meanwhile := readerFunc(func([]byte) (int, error) {
		wantRefusal(t, m.config, "in use")
		return 0, io.EOF
	})
	check(Restore(m.ctx, m.config, io.MultiReader(bytes.NewReader(backup[:half]), meanwhile, bytes.NewReader(backup[half:]))))

	running := m.machines[1]
	running.run()
	for shard := range 2 { // as on a machine that has yet to get its seats
		check(os.Rename(running.config.shardDir(shard), filepath.Join(running.config.Dir, fmt.Sprint("away", shard))))
	}
	if err := Restore(m.ctx, running.config, bytes.NewReader(backup)); err == nil {
		t.Error("a running inbox is restored")
	}
	for shard := range 2 {
		check(os.Rename(filepath.Join(running.config.Dir, fmt.Sprint("away", shard)), running.config.shardDir(shard)))
	}
}

func TestASpareThatAnEarlierReleaseMadeGetsItsOwnToken(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()})
	asker, dir := m.asker(), t.TempDir()
	backup, shared := m.backUpAndStop(), must(m.config.token())
	check(Restore(m.ctx, Config{Dir: dir, Alone: true}, bytes.NewReader(backup)))
	spare, ready := settingsIn(dir), make(chan struct{})
	check(spare.keepLine(tokenFile, shared))
	if check(m.restore(spare, bytes.NewReader(backup))); must(spare.token()) == shared {
		t.Error("a further restore leaves it the real inbox's token")
	}
	check(spare.keepLine(tokenFile, shared))
	spare.Ready = func() { close(ready) }
	testkit.Daemon(t, func(ctx context.Context) error { return Run(ctx, spare) })
	<-ready
	_, err := must(Connect(m.config)).Reply(m.ctx, asker.ID(), []byte("hello"), "key")
	m.wantError(err, ErrHeld)
	must(must(Connect(spare)).Status(m.ctx))
}

func TestACopyCountsNothingWhileItIsHeld(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopSources()
	m.stopAll()
	check(os.CopyFS(filepath.Join(m.config.Dir, "copy"), os.DirFS(filepath.Join(m.config.Dir, storeDir))))
	m.exchange("original", "copy")
	m.runAll()
	for i := range 100 {
		check(m.Ban(m.despiteHolds(), StreamID{1, byte(i)}, true))
	}
	m.wantHeld(Copied)
	m.stopAll()
	m.exchange("copy", "original")
	m.runAll()
	m.asker()
	m.stopAll()
	m.exchange("original", "copy")
	m.runAll()
	m.wantHeld(WentBack)
}

func TestAnEmptiedMachineRejoinsThoughAFirstPeerHasBeenRemoved(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "")
	emptied := f.members[2]
	f.stop(emptied)
	moveAside(emptied.dir)
	f.run(f.add(""))
	f.run(f.add(""))
	f.remove(f.members[1])
	f.wantRemoved(f.members[1])
	f.run(emptied)
	f.eventually("it to take the map", func() bool { return !emptied.replicas.Chart().IsFirst() })
	f.settle()
	f.wantAllSaved()
}
