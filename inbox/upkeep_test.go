package inbox

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestADamagedStoreGrowsOnlyOnceThatIsDeleted(t *testing.T) {
	t.Parallel()
	m, spoilt, peers := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize), peerAddresses(3)
	check(m.send(m.source(), string(spoilt)))
	ref := m.all()[0].Ref
	m.damage(spoilt)
	m.stopAll()
	if wantNamed(t, ref.Short().String(), Grow(m.ctx, m.config.Dir, peers)); t.Failed() {
		return
	}
	m.runAll()
	check(m.Delete(m.ctx, ref))
	m.stopAll()
	check(Grow(m.ctx, m.config.Dir, peers))
	m.runAll()
}

func TestARestoreBringsBackTheStoresKeyAfterALaterRotation(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	dir := m.config.Dir
	var early bytes.Buffer
	m.backUpTo(&early)
	must(RotateKey(dir))
	late := m.backUpAndStop()
	must(RotateKey(dir))
	whole := fmt.Sprint(folderOf(dir))
	for _, backup := range [][]byte{early.Bytes(), late} {
		check(os.Remove(filepath.Join(dir, storeKeyFile)))
		if err := m.restoreIn(dir, "", backup); err != nil || fmt.Sprint(folderOf(dir)) != whole {
			t.Fatalf("the folder is not whole: %v", err)
		}
	}
}

func TestTheCommandsReachARunningInboxWithANewToken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()}))
	c, ready := settingsIn(dir), make(chan struct{})
	c.Ready = func() { close(ready) }
	testkit.Daemon(t, func(ctx context.Context) error { return Run(ctx, c) })
	<-ready
	var remotes []*Remote
	for range 3 {
		remotes = append(remotes, must(Connect(c)))
		defer remotes[len(remotes)-1].Close()
		if len(remotes) < 3 {
			check(os.WriteFile(filepath.Join(dir, tokenFile), []byte(rand.Text()), 0o600))
		}
	}
	for i, admitted := range []bool{true, false, true} {
		if _, err := remotes[i].Status(t.Context()); (err == nil) != admitted {
			t.Errorf("token %d: %v", i+1, err)
		}
	}
}
