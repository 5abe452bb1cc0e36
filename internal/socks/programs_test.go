package socks

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// program prepares an unmodified program, or skips the test if it is not installed.
func program(t *testing.T, name string, args ...string) *exec.Cmd {
	path, err := exec.LookPath(name)
	if err != nil {
		path, err = exec.LookPath("/usr/sbin/" + name)
	}
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	cmd := exec.CommandContext(testkit.Context(t), path, args...)
	cmd.Env, cmd.Stderr = []string{}, t.Output() // no proxy settings but ours
	return cmd
}

func start(t *testing.T, cmd *exec.Cmd) {
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
}

func testCurl(t *testing.T, network *lanterntest.Network) {
	upload, download := testkit.Random(4<<20), testkit.Random(4<<20)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var got bytes.Buffer
		_, _ = io.CopyN(&got, r.Body, 1<<20)
		t.Cleanup(network.CutMiddle())
		if _, err := io.Copy(&got, r.Body); err != nil || !bytes.Equal(got.Bytes(), upload) {
			t.Errorf("the upload differs: %d bytes, %v", got.Len(), err)
		}
		_, _ = w.Write(download[:1<<20])
		t.Cleanup(network.CutMiddle())
		_, _ = w.Write(download[1<<20:])
	}))
	defer site.Close()
	curl := program(t, "curl", "-q", "-sS", "--socks5-hostname", startProxy(t, network, &Server{}).address,
		"--data-binary", "@-", strings.Replace(site.URL, "127.0.0.1", "localhost", 1))
	curl.Stdin = bytes.NewReader(upload)
	if got, err := curl.Output(); err != nil || !bytes.Equal(got, download) {
		t.Errorf("the download differs: %d bytes, %v", len(got), err)
	}
}

// At quality of service 0, MQTT repairs nothing itself.
func testMQTT(t *testing.T, network *lanterntest.Network) {
	address, settings := testkit.ServerAddress(), filepath.Join(t.TempDir(), "mosquitto.conf")
	host, port, _ := net.SplitHostPort(address)
	if err := os.WriteFile(settings, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\nlog_type error\n", port, host), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, program(t, "mosquitto", "-c", settings))
	testkit.Eventually(t, "the broker", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	p := startProxy(t, network, &Server{})
	mqtt := func(name, username string, args ...string) *exec.Cmd {
		return program(t, name, append(args, "-h", host, "-p", port, "-t", "tips", "--proxy", "socks5h://"+username+":x@"+p.address)...)
	}
	if err := mqtt("mosquitto_pub", "source", "-r", "-q", "1", "-m", "subscribed").Run(); err != nil {
		t.Fatal(err)
	}
	subscriber, publisher := mqtt("mosquitto_sub", "reporter"), mqtt("mosquitto_pub", "source", "-l")
	received, typed := bufio.NewScanner(testkit.Must(subscriber.StdoutPipe())), testkit.Must(publisher.StdinPipe())
	expect := func(want string) {
		if !received.Scan() || received.Text() != want {
			t.Fatalf("received %q, want %q", received.Text(), want)
		}
	}
	start(t, subscriber)
	expect("subscribed")
	start(t, publisher)
	for round := range 3 {
		for i := range 100 {
			fmt.Fprintln(typed, round, i)
			if round > 0 && i == 20 {
				t.Cleanup(network.CutMiddle())
			}
		}
		for i := range 100 {
			expect(fmt.Sprint(round, i))
		}
	}
}
