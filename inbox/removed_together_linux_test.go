package inbox

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/testkit"
)

func TestRemovedMachinesThatStartFromSnapshotsLearnOfThatAtTheInboxsAddress(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "")
	f.hush()
	old := slices.Clone(f.members)
	f.stop(old...)
	var snapshots []func()
	for _, m := range old {
		snapshots = append(snapshots, snapshotOf(t, m.dir))
	}
	f.runAll(old)
	for range 3 {
		f.run(f.add(""))
	}
	heir := f.members[3]
	f.Inbox = heir.Inbox
	f.remove(old...)
	for _, m := range old {
		f.wantRemoved(m)
	}

	var again []*Inbox
	for i, m := range old {
		(&movingInbox{rig: &rig{Inbox: m.Inbox, config: m.settings()}}).changeMachine()
		for shard := range fleetShards {
			check(os.MkdirAll(filepath.Join(m.settings().shardDir(shard), "replica", "state"), 0o700))
		}
		snapshots[i]()
		published := must(net.Listen("tcp", strings.Replace(m.peer, "127.0.0.1", "127.0.0.2", 1)))
		go func() {
			_ = accept.Serve(t.Context(), published, func(near net.Conn) {
				if far, err := net.Dial("tcp", heir.peer); err == nil {
					go func() { _, _ = io.Copy(far, near); far.Close() }()
					_, _ = io.Copy(near, far)
				}
			})
		}()
		c := m.settings()
		c.Address, c.Peer = "127.0.0.2:1", ""
		again = append(again, must(Open(f.ctx, c)))
		defer again[i].Close()
	}
	for _, in := range again {
		testkit.Eventually(t, "its removal", func() bool { return in.entitled.Err() != nil })
		f.wantError(context.Cause(in.entitled), replica.ErrRemoved)
	}
}
