package inbox

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// reportersPort answers every call with an empty page.
func reportersPort(t *testing.T, identity *keys.Identity, succession ...[]byte) (place string, _ io.Closer) {
	listener := must(tls.Listen("tcp", testkit.ServerAddress(), must(message.ServerTLS(identity, succession...))))
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		must(io.WriteString(w, "[]"))
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String(), server
}

func TestAReporterPassesADeadMachineAndLeavesARetiredKey(t *testing.T) {
	t.Parallel()
	old, next := keys.Generate(), keys.Generate()
	retired, _ := reportersPort(t, old)
	present, server := reportersPort(t, next, must(message.Endorse(old, next.ID())))
	places := []string{testkit.UnusedAddress(), present, retired}
	remote, stored := must(NewPinnedRemote(pinnedAddress(old.ID(), places), "secret")), ""
	remote.OnNewKey(func(address string) { stored = address })
	if must(remote.Streams(t.Context(), StreamID{}, 0)); stored != pinnedAddress(next.ID(), places) {
		t.Errorf("the address to store is %q", stored)
	}
	check(server.Close())
	if _, err := remote.Streams(t.Context(), StreamID{}, 0); !errors.Is(err, message.ErrWrongInbox) {
		t.Errorf("the retired key gave %v", err)
	}
}

func TestATokenNamesEveryPeerThatReportersCanReach(t *testing.T) {
	t.Parallel()
	for address, want := range map[string]string{
		"b.test:7400":      "@b.test:7403,a.test:7403,10.0.0.3:7403",
		"former.test:7400": "@former.test:7403,a.test:7403,b.test:7403",
		"10.0.0.9:7400":    "@10.0.0.9:7403,a.test:7403,b.test:7403,10.0.0.3:7403",
	} {
		dir := t.TempDir()
		must(Init(dir, InitOptions{Address: address, Reporters: ":7403", Peers: []string{"a.test", "b.test:9", "10.0.0.3"}}))
		if got := must(settingsIn(dir).ReporterAddress()); !strings.HasSuffix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAFileThatATunnelPassesOnSlowlyIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, bytesASecond = 3_000_000, 30_000
		near, far := net.Pipe()
		remote := must(NewPinnedRemote(keys.Generate().ID().String()+"@tunnel.test:1", "secret"))
		remote.transport.DialTLSContext = func(context.Context, string, string) (net.Conn, error) { return near, nil }
		outcome := make(chan error)
		go func() {
			_, err := remote.PostFile(t.Context(), Outgoing{Key: "key"}, Attachment{"contract", size}, bytes.NewReader(make([]byte, size)))
			outcome <- err
		}()
		call := must(http.ReadRequest(bufio.NewReader(far)))
		must(io.WriteString(far, "HTTP/1.1 100 Continue\r\n\r\n"))
		time.Sleep(time.Duration(must(io.Copy(io.Discard, call.Body))) * time.Second / bytesASecond)
		_, err := io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
		if err := errors.Join(<-outcome, err, far.Close()); err != nil {
			t.Error(err)
		}
	})
}

func TestAReporterPassesAMachineThatIsCutOffFromTheStore(t *testing.T) {
	t.Parallel()
	cutOff, sound := newRig(t, onDisk(vfs.NewMem()), Config{}), newRig(t, onDisk(vfs.NewMem()), Config{})
	var places []string
	for _, r := range []*rig{cutOff, sound} {
		listener := must(tls.Listen("tcp", "127.0.0.1:0", must(message.ServerTLS(r.identity))))
		server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: r.Handler("")}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		places = append(places, listener.Addr().String())
	}
	source := sound.source()
	check(errors.Join(sound.send(source, "a tip"), cutOff.Close()))
	remote := must(NewPinnedRemote(pinnedAddress(sound.identity.ID(), places), must(sound.AddTokenForAllStreams(sound.ctx, "alice", false))))
	if number, err := remote.Reply(sound.ctx, source.State().ID(), []byte("thanks"), "key"); number != 1 {
		t.Error(err)
	}
}
