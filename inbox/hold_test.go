package inbox

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/message"
)

// goOn does as the operator of an inbox that has gone back.
func (r *rig) goOn() {
	check(r.store.Hold(r.ctx, WentBack))
	check(r.resumeAs(WentBackSendReplies))
}

func (r *rig) resumeAs(how Resumption) error {
	return r.Resume(r.ctx, how, must(r.Status(r.ctx)).Held.AsOf)
}

// wantHeld takes zero for an inbox that serves.
func (r *rig) wantHeld(want Cause) {
	r.t.Helper()
	var got Cause
	if hold := must(r.Status(r.ctx)).Held; hold != nil {
		got = hold.Cause
	}
	if got != want {
		r.t.Fatalf("the inbox's hold is %q, want %q", got, want)
	}
}

// wantNoSourceServed waits until the inbox has turned a source away, and then stops that.
func (r *rig) wantNoSourceServed(state message.State) {
	r.t.Helper()
	before, source := r.metrics.refusals[message.ErrBusy].Load(), r.resume(state)
	must(source.Send(r.ctx, []byte("turned away")))
	r.eventually("a refusal", func() bool { return r.metrics.refusals[message.ErrBusy].Load() > before })
	_ = source.Close() // whose text is not saved
	if messages, _ := r.ReadStream(r.ctx, state.ID(), Ref{}, 0); slices.ContainsFunc(messages, func(m Message) bool { return string(m.Body) == "turned away" }) {
		r.t.Fatal("a held inbox has saved a message")
	}
}

// snapshotOf returns what takes a folder back as the snapshot of a disk does, which leaves its anchors the same files.
func snapshotOf(t *testing.T, dir string) (goBack func()) {
	saved := t.TempDir()
	check(os.CopyFS(saved, os.DirFS(dir)))
	eachFile := func(dir string, do func(name string) error) {
		check(fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == proof.AnchorName {
				return err
			}
			return do(name)
		}))
	}
	return func() {
		eachFile(dir, func(name string) error { return os.Remove(filepath.Join(dir, name)) })
		eachFile(saved, func(name string) error {
			return os.WriteFile(filepath.Join(dir, name), must(os.ReadFile(filepath.Join(saved, name))), 0o600)
		})
	}
}

func (m *movingInbox) countsName() string {
	c := m.config
	c.sealKey = m.store.SealKey
	return c.countsName()
}

func (m *movingInbox) reboot() { check(os.RemoveAll(must(proof.MemoryDir(m.countsName())))) }

func (m *movingInbox) lastingCounts() string {
	return filepath.Join(must(secondFolder()), m.countsName()+".syncs")
}

func (m *movingInbox) changeMachine() {
	m.reboot()
	check(os.Remove(m.lastingCounts()))
}

// wentBack returns a stopped inbox whose disk lacks its last message, and the state of that message's source.
func wentBack(t *testing.T, shards int) (*movingInbox, message.State) {
	m := newMovingInbox(t, InitOptions{Shards: shards})
	m.stopSources()
	source := m.source()
	check(m.send(source, "kept"))
	m.stopAll()
	goBack := snapshotOf(t, m.config.Dir)
	m.runAll()
	check(errors.Join(m.send(source, "lost"), source.Close()))
	m.stopAll()
	goBack()
	return m, stored(source)
}

func (m *movingInbox) stopSources() {
	for _, source := range m.sources {
		check(source.Close())
	}
}

func TestAnInboxComesBackByItselfWithoutEvidence(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	for _, mishap := range []func(){
		m.reboot,
		m.changeMachine,
		func() { // its volume is mounted elsewhere
			moved := filepath.Join(t.TempDir(), "moved")
			check(os.Rename(m.config.Dir, moved))
			m.config.Dir = moved
		},
		func() { check(os.Truncate(m.lastingCounts(), 5)) },
		func() { check(os.Remove(filepath.Join(m.config.shardDir(0), proof.AnchorName))) },
	} {
		m.sendRound()
		m.stopAll()
		mishap()
		m.runAll()
		m.wantHeld(0)
		m.answerRound()
	}
}

func TestEitherCountHoldsAStoreThatHasGoneBack(t *testing.T) {
	t.Parallel()
	for name, loseTheOther := range map[string]func(*movingInbox){
		"in memory":       func(m *movingInbox) { check(os.Remove(m.lastingCounts())) },
		"in the settings": (*movingInbox).reboot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, state := wentBack(t, 3)
			loseTheOther(m)
			m.runAll()
			m.wantHeld(WentBack)
			m.stopAll()
			m.changeMachine() // which ends no hold
			m.runAll()
			for range 3 {
				m.wantNoSourceServed(m.newState())
			}
			m.wantError(m.resumeAs(Latest), store.ErrInvalid)
			check(m.resumeAs(WentBackSendReplies))
			m.wantError(m.send(m.resume(state), "next"), message.ErrLost)
			m.stopAll()
			m.runAll()
			m.wantHeld(0)
		})
	}
}

func TestPuttingTheLatestStoreBackNeedsNoOperator(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopAll()
	toOld := snapshotOf(t, m.config.Dir)
	m.runAll()
	m.sendRound()
	m.stopAll()
	toLatest := snapshotOf(t, m.config.Dir)
	toOld()
	m.runAll()
	m.wantHeld(WentBack)
	for i := range 100 { // more syncs than the latest has had
		check(m.Ban(m.despiteHolds(), StreamID{1, byte(i)}, true))
	}
	m.stopAll()
	toLatest()
	m.runAll()
	m.wantHeld(0)
	m.answerRound()
}

func TestASourcesMarkHoldsAStoreThatNothingElseShowsToBeOld(t *testing.T) {
	t.Parallel()
	m, state := wentBack(t, 2)
	m.changeMachine()
	m.runAll()
	m.wantHeld(0)
	for range 5 { // so that no count is behind
		check(m.send(m.source(), "more"))
	}
	m.wantNoSourceServed(state)
	m.wantHeld(WentBack)
	for shard := 1; shard <= 2; shard++ {
		m.eventually("every shard to be held", func() bool {
			_, err := m.Next(m.ctx, "desk", Step{Shard: shard})
			return errors.Is(err, ErrHeld)
		})
	}
	check(m.resumeAs(WentBackSendReplies))
	m.wantError(m.send(m.resume(state), "next"), message.ErrLost)
	m.wantHeld(0)
}

func TestAServicesHorizonHoldsAStoreThatHasGoneBack(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopAll()
	goBack := snapshotOf(t, m.config.Dir)
	m.runAll()
	m.sendRound()
	service := m.remote()
	must(service.Next(m.ctx, "desk", Step{}))
	m.stopSources()
	m.stopAll()
	goBack()
	m.changeMachine()
	m.runAll()
	show := func(horizon string) error {
		later := m.remote()
		check(later.horizon.Take(horizon))
		_, err := later.Next(m.ctx, "desk", Step{})
		return err
	}
	check(errors.Join(show("1:999"), show("1:12345,1:999"))) // which this inbox never gave
	m.wantHeld(0)
	m.wantError(show(service.horizon.String()), ErrHeld)
	m.wantHeld(WentBack)
	check(m.resumeAs(WentBackSendReplies))
	check(show(service.horizon.String()))
}

func TestACopyIsHeldUntilItsOperatorCallsItTheLatest(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	token := must(m.AddToken(m.ctx, "alice", false))
	m.sendRound()
	m.stopAll()
	copied := filepath.Join(t.TempDir(), "copy")
	check(os.CopyFS(copied, os.DirFS(m.config.Dir)))
	m.config.Dir = copied
	for range 2 {
		m.runAll()
		m.wantHeld(Copied)
		_, err := m.admit(m.ctx, reportersRoutes[0], token, "")
		m.wantError(err, ErrHeld)
		m.stopAll()
	}
	m.runAll()
	earlier := must(m.Status(m.ctx)).Held.AsOf
	check(m.remote().Resume(m.ctx, Latest, earlier))
	must(m.admit(m.ctx, reportersRoutes[0], token, ""))
	m.answerRound()
	m.stopAll()
	m.runAll()
	m.wantHeld(0)

	check(m.store.Hold(m.ctx, Copied))
	m.wantError(m.remote().Resume(m.ctx, Latest, earlier), ErrOutdated)
	m.wantHeld(Copied)
}

func TestAnOldFolderOnANewMachineRevivesNoToken(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	stolen := must(m.AddToken(m.ctx, "bob", true))
	m.stopAll()
	old := filepath.Join(t.TempDir(), "old")
	check(os.CopyFS(old, os.DirFS(m.config.Dir)))
	m.runAll()
	check(m.RevokeToken(m.ctx, "bob"))
	m.stopAll()
	m.changeMachine()
	check(os.Remove(m.revokedElsewhere()))
	m.config.Dir = old
	m.runAll()
	_, err := m.admit(m.ctx, reportersRoutes[0], stolen, "")
	m.wantError(err, ErrHeld)
	_, err = m.AddToken(m.ctx, "alice", true)
	m.wantError(err, ErrHeld)
	check(m.resumeAs(WentBackSendReplies))
	_, err = m.admit(m.ctx, reportersRoutes[0], stolen, "")
	m.wantError(err, errUnauthorized)
}

func TestARestoreUndoesNothingThatASourceOrServiceCouldSee(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{0, 3} {
		m := newMovingInbox(t, InitOptions{Peers: peerAddresses(peers), Shards: 2})
		m.stopSources()
		asker, banned := m.asker(), m.asker()
		withdrawn := m.postMany(asker.ID(), 1, "Come at six.")[0]
		var backup bytes.Buffer
		m.backUpTo(&backup)
		check(errors.Join(m.Withdraw(m.ctx, asker.ID(), withdrawn), m.DeleteStream(m.ctx, banned.ID()), m.Ban(m.ctx, banned.ID(), true)))
		m.postMany(asker.ID(), 1, "Do not come.")
		m.stopAll()
		for _, p := range m.machines {
			m.wantError(Restore(m.ctx, p.config, bytes.NewReader(backup.Bytes())), ErrHasStore)
			check(os.RemoveAll(filepath.Join(p.config.Dir, storeDir)))
			check(Restore(m.ctx, p.config, bytes.NewReader(backup.Bytes())))
		}
		m.runAsFound()
		m.wantHeld(Restored)
		m.wantNoSourceServed(asker)
		m.wantNoSourceServed(banned)
		_, err := m.Next(m.ctx, "desk", Step{})
		m.wantError(err, ErrHeld)
		m.wantError(m.resumeAs(Latest), store.ErrInvalid)

		check(errors.Join(m.DeleteStream(m.despiteHolds(), banned.ID()), m.Ban(m.despiteHolds(), banned.ID(), true)))
		m.postMany(asker.ID(), 1, "Do not come.")
		check(m.resumeAs(WentBackWithdrawReplies))
		if got := m.takeAll(m.resume(asker)); !slices.Equal(got, []string{"-", "Do not come."}) {
			t.Errorf("the source is given %q", got)
		}
		if left := must(m.Next(m.ctx, "desk", Step{})); len(left) != 1 {
			t.Errorf("the service is given %d messages", len(left))
		}
		m.wantError(m.send(m.resume(banned), "more"), ErrBanned)
	}
}

func TestStartingMakesNoStore(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{storeDir, storeDir + "/shard-2"} {
		m := newMovingInbox(t, InitOptions{Shards: 2})
		m.sendRound()
		m.stopAll()
		if BeginEmpty(m.ctx, m.config) == nil {
			t.Error("a whole store is called empty")
		}
		away := filepath.Join(t.TempDir(), "away")
		check(os.Rename(filepath.Join(m.config.Dir, lost), away))
		for _, c := range []Config{m.config, {Dir: t.TempDir(), Identity: m.identity.Ed25519()}} {
			_, err := Open(m.ctx, c)
			m.wantError(err, ErrNoStore)
		}
		check(BeginEmpty(m.ctx, m.config))
		m.runAll()
		m.wantHeld(0)
		check(m.send(m.source(), "anew"))
		m.stopSources()
		m.stopAll()

		// The old disk turns up again.
		check(errors.Join(os.RemoveAll(filepath.Join(m.config.Dir, lost)), os.Rename(away, filepath.Join(m.config.Dir, lost))))
		m.runAll()
		m.wantHeld(WentBack)
	}
}

func TestASourcesMarkHoldsReplicasThatHaveAllGoneBack(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.stopSources()
	m.stopAll()
	var snapshots []func()
	for _, p := range m.machines {
		snapshots = append(snapshots, snapshotOf(t, p.config.Dir))
	}
	m.runAll()
	state := m.asker()
	m.stopAll()
	for i, goBack := range snapshots {
		goBack()
		(&movingInbox{rig: m.machines[i].rig}).changeMachine()
	}
	m.runAll()
	m.wantHeld(0)
	source := m.resume(state)
	must(source.Send(m.ctx, []byte("next")))
	for shard := 1; shard <= 2; shard++ {
		m.eventually("every shard to be held", func() bool {
			_, err := m.Next(m.ctx, "desk", Step{Shard: shard})
			return errors.Is(err, ErrHeld)
		})
	}
	check(m.resumeAs(WentBackSendReplies))
	m.wantError(source.Flush(m.ctx), message.ErrLost)
	m.wantHeld(0)
}
