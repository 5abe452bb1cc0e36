//go:build knownbugs

package circuittest

import (
	"io"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
)

// receiveBuffers returns the kernel's memory for what has come from an address and is unread.
func receiveBuffers(t *testing.T, from string) (total int64) {
	sockets := testkit.Must(exec.CommandContext(t.Context(), "ss", "-tmn", "dst", from).Output())
	for _, match := range regexp.MustCompile(`skmem:\(r(\d+)`).FindAllSubmatch(sockets, -1) {
		total += testkit.Must(strconv.ParseInt(string(match[1]), 10, 64))
	}
	return total
}

func TestKnownBugRelayPassesMemory(t *testing.T) {
	const memory, users, downloadsEach = 64 << 20, 6, 25
	specs := Standard(1000, 1)
	specs[1].Absent, specs[1].Memory = true, memory
	n := Start(t, specs)
	look := startProcess(t, n.Nodes[1])
	endless := n.Serve(func(c *net.TCPConn) {
		_ = c.SetWriteBuffer(64 << 10)
		for err, piece := error(nil), make([]byte, 32<<10); err == nil; {
			_, err = c.Write(piece)
		}
	})
	for range users {
		s, _ := n.newSession()
		for range downloadsEach {
			_, _ = io.ReadFull(dial(t, s, endless), make([]byte, 1)) // the exit may refuse some
		}
	}
	time.Sleep(5 * time.Second)
	stats, process := look()
	sockets := receiveBuffers(t, endless)
	t.Logf("with %d unread downloads, the process has %d MiB and its sockets %d MiB", stats.ExitCircuits, process>>20, sockets>>20)
	if process+sockets > memory {
		t.Errorf("the exit takes more than its %d MiB", memory>>20)
	}
}
