package inbox

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestOneOfFivePeersStopsALoneInbox(t *testing.T) { stopALoneInboxAmongFive(t, false) }

func TestOneOfFivePeersWithALaterKeyStopsALoneInbox(t *testing.T) { stopALoneInboxAmongFive(t, true) }

func stopALoneInboxAmongFive(t *testing.T, laterKey bool) {
	m := newMovingInbox(t, InitOptions{Listen: testkit.ServerAddress()})
	backup, peers, lost := m.backUpAndStop(), peerAddresses(5), testkit.QuietDir(t)
	host, _, _ := net.SplitHostPort(peers[1])
	peers[1] = strings.Replace(peers[1], host, "127.0.0.254", 1)
	check(Grow(m.ctx, m.config.Dir, peers[:3]))
	file, line := filepath.Join(m.config.Dir, ConfigFile), func(count int) string { return fmt.Sprintf("peers = %s\n", quote(peers[:count])) }
	check(os.WriteFile(file, []byte(strings.Replace(string(must(os.ReadFile(file))), line(3), line(5), 1)), 0o600))
	check(os.RemoveAll(filepath.Join(m.config.Dir, storeDir)))
	check(errors.Join(m.restoreIn(lost, "", backup), m.restoreIn(m.config.Dir, "", backup)))
	if laterKey {
		must(RotateKey(m.config.Dir))
	}
	lone, ended := must(Open(m.ctx, settingsIn(lost))), make(chan error, 1)
	defer lone.Close()
	listener := must(net.Listen("tcp", settingsIn(m.config.Dir).addressOfPeer(1)))
	go func() { ended <- lone.Serve(listener) }()
	m.startAll()
	select {
	case err := <-ended:
		m.wantError(err, errOutgrown)
	case <-time.After(tellEvery + tellWithin):
		t.Error("the lone inbox goes on beside a running peer")
	}
}

func TestALoneInboxFromABackupListensForPeersBeforeItsFirstSource(t *testing.T) {
	t.Parallel()
	m, lost := newMovingInbox(t, InitOptions{}), t.TempDir()
	check(m.restoreIn(lost, "", m.backUpAndStop()))
	began := time.Now()
	lone := must(Open(m.ctx, settingsIn(lost)))
	defer lone.Close()
	if lone.hearsOfGrowth([]byte("a hello")) || time.Since(began) < listenFor {
		t.Error("a source was turned away, or let in at once")
	} else if word := must(settingsIn(lost).readWord(presumedFile)); word != unopposedWord {
		t.Errorf("it would wait again, since its word is %q", word)
	}
}
