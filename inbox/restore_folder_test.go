package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/base/config"
)

func folderOf(dir string) map[string]string {
	files := map[string]string{}
	for _, name := range folderFiles {
		if content, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			files[name] = string(content)
		}
	}
	return files
}

// restoreIn does as the command does.
func (m *movingInbox) restoreIn(dir, peer string, backup []byte) error {
	c := Config{Dir: dir, Peers: m.config.Peers, Alone: m.config.Peers == nil}
	if _, err := os.Stat(filepath.Join(dir, ConfigFile)); err == nil {
		c = settingsIn(dir)
	}
	c.Peer = peer
	return m.restore(c, bytes.NewReader(backup))
}

func (m *movingInbox) backUpAndStop() []byte {
	var backup bytes.Buffer
	m.backUpTo(&backup)
	m.stopAll()
	return backup.Bytes()
}

// An interrupted restore leaves such folders too.
func TestARestoreBringsBackWhicheverFilesAreLost(t *testing.T) {
	t.Parallel()
	m := newQuietInbox(t, InitOptions{Shards: 2})
	must(RotateKey(m.config.Dir))
	backup, whole := m.backUpAndStop(), folderOf(m.config.Dir)
	for lost := range 1 << 5 {
		for i, name := range []string{keyFile, storeKeyFile, successionFile, tokenFile, ConfigFile} {
			if lost>>i&1 == 1 {
				check(os.Remove(filepath.Join(m.config.Dir, name)))
			}
		}
		err := m.restoreIn(m.config.Dir, "", backup)
		if revoked := lost>>3 == 1; revoked { // this fails if the token has come back
			err = errors.Join(err, config.WriteNew(filepath.Join(m.config.Dir, tokenFile), []byte(whole[tokenFile]), 0o600))
		} else if lost>>4 == 1 { // it could be a spare
			if !isEarlierToken(strings.TrimSpace(whole[tokenFile]), folderOf(m.config.Dir)[tokenFile]) {
				t.Errorf("without the files %05b, the token is not the backup's with a further ending", lost)
			}
			check(os.WriteFile(filepath.Join(m.config.Dir, tokenFile), []byte(whole[tokenFile]), 0o600))
		}
		if err != nil || fmt.Sprint(folderOf(m.config.Dir)) != fmt.Sprint(whole) {
			t.Fatalf("without the files %05b, the folder is not whole: %v", lost, err)
		}
	}
}

func TestARestoreLeadsSourcesToTheLatestKey(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	dir, earlier := m.config.Dir, []string{}
	for range 2 {
		earlier = append(earlier, folderOf(dir)[keyFile])
		must(RotateKey(dir))
	}
	backup := m.backUpAndStop()
	must(RotateKey(dir))
	latest := folderOf(dir)[keyFile]
	check(os.Remove(filepath.Join(dir, successionFile)))
	check(m.restoreIn(dir, "", backup))
	identity, _, err := m.config.identity()
	if chain := must(m.config.succession(must(identity, err).ID())); len(chain) != 3 || folderOf(dir)[keyFile] != latest {
		t.Errorf("%d of 3 earlier keys lead to the latest, or that is gone", len(chain))
	}
	for _, key := range earlier {
		check(os.WriteFile(filepath.Join(dir, keyFile), []byte(key), 0o600))
		if err := m.restoreIn(dir, "", backup); err == nil || !strings.Contains(err.Error(), "a later key") {
			t.Errorf("with an earlier key: %v", err)
		}
	}
}

func TestARestoreMixesNoTwoInboxesKeys(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	backup := m.backUpAndStop()
	for _, lost := range []string{keyFile, storeKeyFile} {
		dir := t.TempDir()
		must(Init(dir, InitOptions{Address: "other.test:1"}))
		must(RotateKey(dir))
		check(os.Remove(filepath.Join(dir, lost)))
		if err := m.restoreIn(dir, "", backup); err == nil || !strings.Contains(err.Error(), "another inbox's") {
			t.Errorf("without %s: %v", lost, err)
		}
	}
}

func TestARestoreGivesNoMachineAnothersPeerOrAddress(t *testing.T) {
	t.Parallel()
	peers := peerAddresses(3)
	m := newMovingInbox(t, InitOptions{Peers: peers, Shards: 1})
	check(m.config.replaceSettings(fmt.Appendf(nil, "peer = %q\nown_address = 'first.test:1'\n", peers[0])))
	backup := m.backUpAndStop()
	for i, want := range []string{"first.test:1", "", ""} {
		dir := t.TempDir()
		check(m.restoreIn(dir, peers[i], backup))
		if got := settingsIn(dir); got.Peer != peers[i] || got.OwnAddress != want {
			t.Errorf("machine %d has peer = %q and own_address = %q", i+1, got.Peer, got.OwnAddress)
		}
	}
}

func TestARestoreDoesNotMakeAPeerALoneInbox(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	backup := m.backUpAndStop()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	check(os.Remove(filepath.Join(m.config.Dir, ConfigFile)))
	if err := m.restoreIn(m.config.Dir, "", backup); err == nil || !strings.Contains(err.Error(), "has had peers") {
		t.Error(err)
	}
}

func TestABackupNeverDecidesThePeers(t *testing.T) {
	t.Parallel()
	m, peers := newQuietInbox(t, InitOptions{}), peerAddresses(3)
	early := m.backUpAndStop()
	check(Grow(m.ctx, m.config.Dir, peers))
	m.runAll()
	for _, backup := range [][]byte{early, m.backUpAndStop()} {
		for _, c := range []Config{{}, {Alone: true, Peers: peers}} {
			c.Dir = m.newDir(t)
			if err := Restore(m.ctx, c, bytes.NewReader(backup)); !errors.Is(err, errWhichMachines) || len(folderOf(c.Dir)) > 0 {
				t.Errorf("with %v: %v", c.Peers, err)
			}
		}
		for _, c := range []Config{{Alone: true}, {Peers: peers}, {Peers: peerAddresses(3)}} {
			c.Dir = m.newDir(t)
			check(Restore(m.ctx, c, bytes.NewReader(backup)))
			if got := settingsIn(c.Dir); !got.HasPeers(c.Peers) {
				t.Errorf("the peers are %v, want %v", got.Peers, c.Peers)
			} else {
				check(must(Open(m.ctx, got)).Close())
			}
		}
	}
}

func TestAMachineThatHasLostItsFolderRemembersThatItHadPeers(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	early, dir := m.backUpAndStop(), m.config.Dir
	restoreAlone := func() error {
		check(os.RemoveAll(dir))
		return Restore(m.ctx, Config{Dir: dir, Alone: true}, bytes.NewReader(early))
	}
	check(errors.Join(restoreAlone(), Grow(m.ctx, dir, peerAddresses(3))))
	m.runAsFound()
	m.stopAll()
	if err := restoreAlone(); err == nil || !strings.Contains(err.Error(), "has had peers") {
		t.Error(err)
	}
}
