package inbox

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
