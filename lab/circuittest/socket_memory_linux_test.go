package circuittest

import (
	"io"
	"net"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
)

// socketBuffers returns the kernel's memory for what is unread or unacknowledged on the connections to an address.
func socketBuffers(t *testing.T, to string) (total int64) {
	sockets := testkit.Must(exec.CommandContext(t.Context(), "ss", "-tmn", "dst", to).Output())
	for _, match := range regexp.MustCompile(`skmem:\(r(\d+).*?,w(\d+)`).FindAllSubmatch(sockets, -1) {
		for _, bytes := range match[1:] {
			total += testkit.Must(strconv.ParseInt(string(bytes), 10, 64))
		}
	}
	return total
}

func writeForEver(c net.Conn) {
	for err, piece := error(nil), make([]byte, 32<<10); err == nil; {
		_, err = c.Write(piece)
	}
}

func TestAnExitAndItsSocketsKeepToItsMemory(t *testing.T) {
	const memory, users, connectionsEach, first = 64 << 20, 6, 25, 200 << 10
	const ownEach = 20 << 10 // of a socket's memory
	// Each case is what the destination and the client do. All connections are open once opened is closed.
	for name, c := range map[string]struct {
		destination func(c net.Conn, opened, done <-chan struct{})
		client      func(net.Conn)
		shared      int // by all sockets
	}{
		"unread downloads": {
			func(c net.Conn, _, _ <-chan struct{}) { writeForEver(c) },
			func(c net.Conn) { _, _ = io.ReadFull(c, make([]byte, 1)) },
			4 << 20,
		},
		"downloads that rest and resume together": {
			func(c net.Conn, opened, _ <-chan struct{}) {
				_, _ = c.Write(make([]byte, first))
				<-opened
				writeForEver(c)
			},
			func(c net.Conn) { _, _ = io.ReadFull(c, make([]byte, first)) },
			4 << 20,
		},
		"unread uploads": {
			func(_ net.Conn, _, done <-chan struct{}) { <-done },
			func(c net.Conn) { go writeForEver(c) },
			1 << 20,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs, opened := Standard(1000, 1), make(chan struct{})
			specs[1].Absent, specs[1].Memory = true, memory-relay.SocketMemory(memory)
			n := Start(t, specs)
			look := startProcess(t, n.Nodes[1])
			address := n.Serve(func(conn *net.TCPConn) {
				_ = conn.SetWriteBuffer(64 << 10)
				c.destination(conn, opened, t.Context().Done())
			})
			var opening sync.WaitGroup
			for range users {
				s, _ := n.newSession()
				opening.Go(func() {
					for range connectionsEach {
						c.client(dial(t, s, address)) // the exit may refuse some
					}
				})
			}
			opening.Wait()
			close(opened)
			time.Sleep(5 * time.Second)
			stats, process := look()
			sockets := socketBuffers(t, address)
			t.Logf("with %d circuits, the process has %d KiB and its sockets %d KiB", stats.ExitCircuits, process>>10, sockets>>10)
			if sockets > int64(c.shared+stats.ExitCircuits*ownEach) {
				t.Error("the sockets take more than their part")
			}
			info, _ := debug.ReadBuildInfo()
			if !slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) && process+sockets > memory {
				t.Errorf("the exit takes more than its %d MiB", memory>>20)
			}
		})
	}
}
