package replica

import (
	"bytes"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/testkit"
)

// watchedLogs shows the stack of each write to a log.
type watchedLogs struct {
	vfs.FS
	see func(stack []byte)
}

func (w watchedLogs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(w.PathBase(name), raftlog.Name) {
		return file, err
	}
	return watchedLog{file, w.see}, nil
}

type watchedLog struct {
	vfs.File
	see func(stack []byte)
}

func (w watchedLog) WriteAt(b []byte, offset int64) (int, error) {
	w.see(debug.Stack())
	return w.File.WriteAt(b, offset)
}

// A disk that hung in that write would otherwise hold up its group's commits.
func TestAReplicaHearsWhileATickWritesItsLogsLength(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var heard, deaf atomic.Int64
	for _, m := range c.machines {
		m.limits = core.DefaultLimits
		m.files = watchedLogs{m.files, func(stack []byte) {
			if bytes.Contains(stack, []byte("whileListening")) && bytes.Contains(stack, []byte("tickLog")) {
				heard.Add(1)
			} else if bytes.Contains(stack, []byte("tickLog")) {
				deaf.Add(1)
			}
		}}
	}
	c.start()
	testkit.Eventually(t, "a write in a tick", func() bool {
		c.put("k", make([]byte, 20_000))
		c.put("k", make([]byte, 20_000))
		return heard.Load()+deaf.Load() > 0
	})
	if deaf.Load() > 0 {
		t.Error("it was deaf meanwhile")
	}
}
