package inbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestEveryMachineNotesARevocationAndRepeatsItAsItStarts(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	must(m.AddToken(m.ctx, "bob", true))
	token := must(m.Tokens(m.ctx))[0]
	check(m.RevokeToken(m.ctx, "bob"))
	for _, p := range m.machines {
		m.eventually("each machine's note", func() bool { _, err := os.Stat(p.revoked); return err == nil })
	}
	check(m.store.AddToken(m.ctx, token)) // as a restore with other tools would
	m.stopAll()
	check(errors.Join(os.Remove(m.revoked), os.Remove(m.revokedElsewhere())))
	for _, p := range m.machines[1:] {
		check(os.WriteFile(p.revoked, bytes.ReplaceAll(must(os.ReadFile(p.revoked)), []byte("\n"), []byte("\r\n")), 0o600))
	}
	m.runAll()
	m.eventually("the token to be revoked again", func() bool {
		tokens, err := m.store.Tokens(m.ctx)
		return err == nil && len(tokens) == 0
	})
}

func TestARevocationThatCannotBeNotedIsToldAndNotedLater(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	must(m.AddToken(m.ctx, "bob", true))
	note := filepath.Join(m.config.Dir, revokedFile)
	check(os.Mkdir(note, 0o700))
	if m.RevokeToken(m.ctx, "bob") == nil || len(must(m.store.Tokens(m.ctx))) > 0 {
		t.Error("the failure was not told, or the token stays")
	}
	check(errors.Join(m.Close(), os.Remove(note)))
	m.runAll()
	m.eventually("the note", func() bool { _, err := os.Stat(note); return err == nil })
}

func TestABackupBringsNoTokenIntoAFolderThatIsLost(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	stolen := must(m.AddToken(m.ctx, "bob", true))
	var backup bytes.Buffer
	m.backUpTo(&backup)
	check(m.RevokeToken(m.ctx, "bob"))
	m.stopAll()
	m.config.Dir = t.TempDir()
	check(m.restore(Config{Dir: m.config.Dir, Alone: true}, &backup))
	m.runAll()
	_, err := m.admit(m.ctx, reportersRoutes[0], stolen, "")
	m.wantError(err, errUnauthorized)
	must(m.admit(m.ctx, reportersRoutes[0], must(m.AddToken(m.ctx, "bob", true)), ""))
}

func TestARevocationThatAnEarlierReleaseNotedReachesEveryMachine(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	m.stopAll()
	check(noteRevokedIn(m.revoked, [][32]byte{{1}}))
	m.runAll()
	for _, p := range m.machines {
		m.eventually("each machine's note", func() bool { return must(readRevokedFile(p.revoked)).has([32]byte{1}) })
	}
}
