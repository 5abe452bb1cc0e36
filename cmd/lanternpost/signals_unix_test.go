//go:build unix

package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestADaemonOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	serveAndStop(t, func(reader, _ *os.File) error { return reader.Close() })
}

func TestADaemonWorksWhileItsLogIsNotRead(t *testing.T) {
	t.Parallel()
	serveAndStop(t, func(_, log *os.File) error {
		_ = log.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := log.Write(make([]byte, 1<<24)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("the pipe did not fill: %w", err)
		}
		return nil
	})
}

// serveAndStop runs an inbox whose log is a pipe, which spoil is given first.
func serveAndStop(t *testing.T, spoil func(reader, log *os.File) error) {
	n := newsroom{T: t, dir: t.TempDir()}
	n.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	reader, log, err := os.Pipe()
	n.check(err)
	defer reader.Close()
	n.check(spoil(reader, log))
	daemon := n.command("--log-level", "debug", "inbox", "run")
	daemon.Stderr = log
	n.check(daemon.Start())
	n.check(log.Close())
	n.awaitBytes(0)
	n.check(daemon.Process.Signal(syscall.SIGTERM))
	n.check(daemon.Wait())
}

func TestAHangUpLetsACommandTidyUp(t *testing.T) {
	t.Parallel()
	n, address, _ := ownInbox(t)
	command := n.command("send", "--to", address, "--wait", "tip")
	output := bufio.NewReader(testkit.Must(command.StderrPipe()))
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP) // a child inherits an ignored signal, as under nohup, but not a caught one
	n.check(command.Start())
	signal.Stop(caught)
	for !bytes.Contains(testkit.Must(output.ReadBytes('\n')), []byte("Waiting")) {
	}
	n.check(command.Process.Signal(syscall.SIGHUP))
	if rest := testkit.Must(io.ReadAll(output)); !bytes.Contains(rest, []byte("interrupted")) {
		t.Errorf("it ended with %v, and printed %q", command.Wait(), rest)
	}
	_ = command.Wait()
}
