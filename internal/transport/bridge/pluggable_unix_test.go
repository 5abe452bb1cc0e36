//go:build unix

package bridge

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

// program writes a script that notes each of its runs in a file, and then does what body says.
func program(t *testing.T, body string) (path string, runs func() []string) {
	path = filepath.Join(t.TempDir(), "obfs4")
	script := "#!/bin/sh\necho $$ $TOR_PT_STATE_LOCATION $TOR_PT_PROXY $HTTPS_PROXY >>$0.runs\n" + body
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return path, func() []string {
		text, _ := os.ReadFile(path + ".runs")
		return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	}
}

const offer = "echo CMETHOD obfs4 socks5 127.0.0.1:0; echo CMETHODS DONE; "

func withProgram(t *testing.T, path string, via *url.URL) (_ *Socket, try func() string) {
	s, err := New(Config{Lines: []string{torLine}, Transports: map[string]string{"obfs4": path}, Proxy: via})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s, func() string {
		_, err := connect(t.Context(), s.ways[0].open, time.Minute)
		return err.Error()
	}
}

func TestALineNeverChoosesAProgram(t *testing.T) {
	path, runs := program(t, offer)
	t.Setenv("PATH", filepath.Dir(path))
	config := Config{Lines: []string{torLine}, Transports: map[string]string{"other": path}, Logger: slog.New(slog.DiscardHandler)}
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "no program is named") {
		t.Errorf("alone: %v", err)
	}
	config.Lines = append(config.Lines, "wss://example.org/s")
	s, err := New(config)
	if err != nil || len(s.ways) != 1 || s.ways[0].number != 2 || s.Close() != nil || len(runs()) > 0 {
		t.Errorf("beside another: %v, and the runs %q", err, runs())
	}
}

func TestATransportThatCannotServeIsNamed(t *testing.T) {
	via := &url.URL{Scheme: "http", Host: "127.0.0.1:1"}
	for body, want := range map[string]string{
		offer + "read x":              "does not agree to use the proxy",
		"echo PROXY-ERROR no; read x": "does not agree to use the proxy",
		"echo PROXY DONE":             "does not offer",
		"echo PROXY DONE; echo CMETHOD obfs4 socks5 192.0.2.1:1; echo CMETHODS DONE; read x": "does not offer",
	} {
		path, _ := program(t, body)
		_, try := withProgram(t, path, via)
		if said := try(); !strings.Contains(said, want) {
			t.Errorf("%s: %s", body, said)
		}
	}
	if _, try := withProgram(t, filepath.Join(t.TempDir(), "missing"), nil); !strings.Contains(try(), "does not start") {
		t.Error(try())
	}
	for address, via := range map[string]*url.URL{"socks5://192.0.2.1:1": nil, "socks5://127.0.0.1:1": via} {
		if _, err := New(Config{Lines: []string{torLine}, Transports: map[string]string{"obfs4": address}, Proxy: via}); err == nil {
			t.Errorf("%s was taken", address)
		}
	}
}

func TestATransportRunsOnceAndAgainIfItDiesAndLeavesNothing(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "another")
	path, runs := program(t, "echo PROXY DONE; "+offer+"read x")
	s, try := withProgram(t, path, &url.URL{Scheme: "socks5h", Host: "127.0.0.1:1"})
	last := func() (pid int, rest []string) {
		words := strings.Fields(runs()[len(runs())-1])
		pid, _ = strconv.Atoi(words[0])
		return pid, words[1:]
	}
	if said := try() + try(); !strings.Contains(said, "obfs4 gave no connection") || len(runs()) != 1 {
		t.Fatalf("%s, after the runs %q", said, runs())
	}
	pid, _ := last()
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); len(runs()) < 2; time.Sleep(time.Millisecond) {
		if said := try(); time.Since(began) > time.Minute {
			t.Fatal(said)
		}
	}
	_ = s.Close()
	pid, told := last()
	if _, err := os.Stat(told[0]); err == nil || syscall.Kill(pid, 0) == nil || len(told) != 2 || told[1] != "socks5://127.0.0.1:1" {
		t.Errorf("it lives, has left its folder, or was told %q", told)
	}
}

func TestOnlyATransportThatHangsIsStartedAgain(t *testing.T) {
	for answer, hangs := range map[string]bool{"": true, "\x05\x00": false} { // the second waits for its bridge
		t.Run(strconv.FormatBool(hangs), func(t *testing.T) {
			asked := make(chan struct{}, 1)
			socks := testkit.Serve(t, func(conn *net.TCPConn) {
				_, _ = conn.Read(make([]byte, 100))
				if _, _ = io.WriteString(conn, answer); !hangs {
					_, _ = conn.Read(make([]byte, 100))
				}
				asked <- struct{}{}
				_, _ = io.Copy(io.Discard, conn)
			})
			path, _ := program(t, strings.Replace(offer, "127.0.0.1:0", socks, 1)+"read x")
			var workers sync.WaitGroup
			t.Cleanup(workers.Wait)
			transport := testkit.Must(newTransport(t.Context(), &workers, "obfs4", path, nil))
			first := transport.start()
			try, end := context.WithCancelCause(t.Context())
			go func() { <-asked; end(context.DeadlineExceeded) }()
			_, err := transport.opener(Line{address: "192.0.2.1:1"})(try)
			if errors.Is(err, errHangs) != hangs {
				t.Fatalf("after the answer %q: %v", answer, err)
			}
			testkit.Eventually(t, "a new run only if it hangs", func() bool { return (transport.start() != first) == hangs })
		})
	}
}
