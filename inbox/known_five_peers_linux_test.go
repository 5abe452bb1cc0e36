//go:build knownbugs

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

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugNoneOfFivePeersStopsALoneInbox(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Listen: testkit.ServerAddress()})
	backup, peers, lost := m.backUpAndStop(), peerAddresses(5), t.TempDir()
	host, _, _ := net.SplitHostPort(peers[1])
	peers[1] = strings.Replace(peers[1], host, "127.0.0.254", 1)
	check(Grow(m.ctx, m.config.Dir, peers[:3]))
	file, line := filepath.Join(m.config.Dir, ConfigFile), func(count int) string { return fmt.Sprintf("peers = %s\n", quote(peers[:count])) }
	check(os.WriteFile(file, []byte(strings.Replace(string(must(os.ReadFile(file))), line(3), line(5), 1)), 0o600))
	check(os.RemoveAll(filepath.Join(m.config.Dir, storeDir)))
	check(errors.Join(restoreIn(t, lost, "", backup), restoreIn(t, m.config.Dir, "", backup)))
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
