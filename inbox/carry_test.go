package inbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/message"
)

func (m *movingInbox) backUpNow() []byte {
	var backup bytes.Buffer
	m.backUpTo(&backup)
	return backup.Bytes()
}

// goBackTo restores each backup in turn on every machine, with no start between.
func (m *movingInbox) goBackTo(backups ...[]byte) {
	m.stopAll()
	for _, backup := range backups {
		for _, p := range m.machines {
			must(Restore(m.ctx, settingsIn(p.config.Dir), bytes.NewReader(backup)))
		}
	}
	m.runAll()
}

func (m *movingInbox) wantHeld(id StreamID, want ...string) {
	m.t.Helper()
	var held []string
	for _, got := range must(m.ReadStream(m.ctx, id, Ref{}, 0)) {
		if held = append(held, string(got.Body)); got.Attachment != nil {
			held[len(held)-1] = got.Attachment.Name
		}
	}
	if !slices.Equal(held, want) {
		m.t.Errorf("the stream holds %q, want %q", held, want)
	}
}

func TestARestoreKeepsDeletionsWithdrawalsAndBansAndNamesLostReplies(t *testing.T) {
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			state, banned := m.asker(), m.asker()
			withdrawn := m.postMany(state.ID(), 1, "Come at six.")[0]
			m.postMany(state.ID(), 1, "Bring it.")
			read := m.postMany(banned.ID(), 1, "Stop.")[0]
			backup := m.backUpNow()
			later := m.asker()
			m.takeAll(m.resume(banned))
			check(errors.Join(m.Withdraw(m.ctx, state.ID(), withdrawn), m.Withdraw(m.ctx, banned.ID(), read), m.DeleteStream(m.ctx, banned.ID())))
			check(errors.Join(m.Ban(m.ctx, banned.ID(), true), m.Ban(m.ctx, later.ID(), true)))
			lost := m.postMany(state.ID(), 1, "Do not come.")[0]
			m.stopAll()
			m.runAll() // so that every replica has it all
			m.goBackTo(backup, backup)

			m.wantHeld(state.ID(), "question")
			m.wantHeld(banned.ID())
			if got := m.takeAll(m.resume(state)); !slices.Equal(got, []string{"-", "Bring it."}) {
				t.Errorf("the source gets %q", got)
			}
			if reply := must(m.Replies(m.ctx, banned.ID(), 0, 0))[0]; !reply.Taken || len(reply.Body) > 0 {
				t.Errorf("a reply that was read and deleted is now %+v", reply)
			}
			m.wantError(m.send(m.resume(banned), "more"), message.ErrBanned)
			m.wantError(m.send(m.resume(later), "more"), message.ErrBanned)
			list, _ := os.ReadFile(filepath.Join(m.config.newestAside()[1], lostRepliesFile))
			if text := string(list); !strings.HasPrefix(text, state.ID().String()+" "+lost.String()) || strings.Count(text, "\n") != 1 {
				t.Errorf("the lost replies are %q", text)
			}
		})
	}
}

func TestARestoreDeletesOnlyWhatAnOldStoreIsKnownToHaveDeleted(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	source := m.source()
	id := stored(source).ID()
	deleteAt := func(i int) { check(m.Delete(m.ctx, must(m.ReadStream(m.ctx, id, Ref{}, 0))[i].Ref)) }
	check(errors.Join(m.send(source, "one"), source.Attach(m.ctx, file("a.pdf", noise(10), ""))))
	early := m.backUpNow()
	check(errors.Join(m.send(source, "two"), m.send(source, "three"), source.Close()))
	late := m.backUpNow()
	deleteAt(2)
	m.goBackTo(early)
	m.wantHeld(id, "one", "a.pdf")
	deleteAt(0)
	deleteAt(0)
	m.goBackTo(late)
	m.wantHeld(id, "two", "three") // of which the store that it replaces knows nothing

	m.stopAll()
	must(RestoreExactly(m.ctx, settingsIn(m.config.Dir), bytes.NewReader(late)))
	m.runAll()
	m.stopAll()
	check(moveStore(filepath.Join(m.config.Dir, storeDir), t.TempDir()))
	m.goBackTo(late) // beside only the stores that had deleted them
	m.wantHeld(id, "one", "a.pdf", "two", "three")
}

func TestARestoreKeepsADismissalAndRevivesNoBanThatItsBackupHasLifted(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	state := m.asker()
	m.postMany(state.ID(), 1, "Burn this.")
	check(m.Ban(m.ctx, state.ID(), true))
	banned := m.backUpNow()
	check(m.Ban(m.ctx, state.ID(), false))
	lifted := m.backUpNow()
	m.goBackTo(banned) // as a replica that lags
	check(m.DeleteStream(m.ctx, state.ID()))
	m.goBackTo(lifted)
	if got := m.takeAll(m.resume(state)); !slices.Equal(got, []string{"Burn this."}) || !must(m.Replies(m.ctx, state.ID(), 0, 0))[0].Withdrawn {
		t.Errorf("the source gets %q, or the reply stays", got)
	}
}

func TestARestoreThatWasKilledAsItSetTheStoreAsideStillReadsIt(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	id := m.asker().ID()
	backup := m.backUpNow()
	check(m.DeleteStream(m.ctx, id))
	m.stopAll()
	dir := filepath.Join(m.config.Dir, storeDir)
	moving := filepath.Join(dir, "tips"+asideMark+"1-1"+movingSuffix)
	check(errors.Join(os.Mkdir(moving, 0o700), os.Rename(filepath.Join(dir, "WITNESS"), filepath.Join(moving, "WITNESS"))))
	for _, path := range must(filepath.Glob(filepath.Join(dir, "MANIFEST-*"))) {
		check(os.Rename(path, filepath.Join(moving, filepath.Base(path))))
	}
	m.goBackTo(backup)
	m.wantHeld(id)
}

func TestARestoredFolderRefusesToGoOnWithoutItsStore(t *testing.T) {
	t.Parallel()
	lost := t.TempDir()
	check(restoreIn(t, lost, "", newMovingInbox(t, InitOptions{}).backUpAndStop()))
	check(os.RemoveAll(filepath.Join(lost, storeDir)))
	wantRefusal(t, settingsIn(lost), "has lost")
}

func TestABackupBesideARotationNeverHasTheNewKeyAlone(t *testing.T) {
	t.Parallel()
	dir, copied := t.TempDir(), Config{Dir: t.TempDir()}
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	label := must(settingsIn(dir).backupLabel())
	check(os.WriteFile(filepath.Join(dir, successionFile), nil, 0o600)) // so that there is a step between the two keys
	check(settingsIn(dir).backUpFolder(label, func(name string, content []byte) error {
		if name == successionFile {
			check(os.Remove(filepath.Join(dir, name)))
			must(RotateKey(dir))
		}
		return os.WriteFile(filepath.Join(copied.Dir, name), content, 0o600)
	}))
	if err := copied.checkLabel(label); err != nil {
		t.Error(err)
	}
}
