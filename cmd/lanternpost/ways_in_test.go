package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
)

// BenchmarkWaysIn times one message, from nothing to its acknowledgement, through each way into
// the network. The library and the proxy are running already. The command starts each time.
func BenchmarkWaysIn(b *testing.B) {
	network, dir := testkit.Must(lanterntest.Start(b.Context(), lanterntest.Options{Epoch: 20 * time.Second})), b.TempDir()
	defer network.Close()
	command := func(args ...string) *exec.Cmd {
		command := exec.CommandContext(b.Context(), testkit.Must(os.Executable()), append(args, "--network", network.NetworkFile, "--state-dir", "state")...)
		command.Dir, command.Env = dir, append(os.Environ(), newsroomChild+"=1")
		return command
	}
	client, socksAddress := network.NewClient(b), testkit.ServerAddress()
	socks := command("proxy", "--listen", socksAddress)
	testkit.Must(0, socks.Start())
	b.Cleanup(func() { _ = socks.Wait() })
	sink := testkit.Serve(b, func(conn *net.TCPConn) {
		_, _ = io.Copy(io.Discard, conn)
		_, _ = conn.Write([]byte{1})
	})
	for _, size := range []int{200, 50_000_000} {
		content, path := testkit.Random(size), filepath.Join(dir, "content")
		testkit.Must(0, os.WriteFile(path, content, 0o600))
		small := size <= lanternpost.MaxMessageSize
		b.Run(fmt.Sprint("library/", size), func(b *testing.B) {
			for b.Loop() {
				stream := testkit.Must(client.OpenStream(network.InboxAddress))
				if small {
					testkit.Must(0, testkit.Must(stream.Send(b.Context(), content)).Wait(b.Context()))
				} else {
					testkit.Must(0, stream.AttachFile(b.Context(), path, lanternpost.Attachment{}))
				}
				testkit.Must(0, stream.Close())
			}
		})
		b.Run(fmt.Sprint("command/", size), func(b *testing.B) {
			for b.Loop() {
				send := command("send", "--to", network.InboxAddress, "--file", path)
				if small {
					send = command("send", "--to", network.InboxAddress)
					send.Stdin = bytes.NewReader(content)
				}
				testkit.Must(0, send.Run())
			}
		})
		b.Run(fmt.Sprint("socks/", size), func(b *testing.B) {
			dialer := testkit.Must(proxy.SOCKS5("tcp", socksAddress, nil, nil))
			for b.Loop() {
				conn := testkit.Must(dialer.Dial("tcp", sink))
				testkit.Must(conn.Write(content))
				testkit.Must(0, conn.(*net.TCPConn).CloseWrite())
				testkit.Must(io.ReadFull(conn, make([]byte, 1)))
				_ = conn.Close()
			}
		})
	}
}
