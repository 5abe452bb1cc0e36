package testnet

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
	"lanternpost/lab/testnet/layout"
)

func output(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v", cmd, err)
	}
	return out
}

// killBusiestMiddle kills the middle-only relay that has carried the most cells.
func killBusiestMiddle(t *testing.T, status *Status) {
	var busiest *HostStatus
	var most uint64
	for i, h := range status.Hosts {
		if h.Position != "middle" || !h.Up {
			continue
		}
		relay, err := relayd.ReadStatus(t.Context(), testkit.Must(relayd.Load(filepath.Join(h.Dir, layout.RelayFile))))
		if err == nil && relay.Relay.MiddleCells > most {
			busiest, most = &status.Hosts[i], relay.Relay.MiddleCells
		}
	}
	if most < 1000 {
		t.Errorf("the busiest middle has carried only %d cells", most)
		return
	}
	t.Logf("killing %s after %d cells", busiest.Name, most)
	busiest.Up = false
	if err := syscall.Kill(busiest.PID, syscall.SIGKILL); err != nil {
		t.Error(err)
	}
}

func TestCurlMoves50MBEachWayWhileMiddlesDie(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	dir, content, status := t.TempDir(), testkit.Random(50e6), &Status{}
	program, file, network := filepath.Join(dir, "lanternpost"), filepath.Join(dir, "file"), "--dir="+filepath.Join(dir, "net")
	output(t, "go", "build", "-o", program, "lanternpost/cmd/lanternpost")
	if err := os.WriteFile(file, content, 0o600); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, to, digest := io.Reader(bytes.NewReader(content)), io.Writer(w), sha256.New()
		if r.Method == http.MethodPut {
			from, to = r.Body, digest
			defer func() { fmt.Fprintf(w, "%x", digest.Sum(nil)) }()
		}
		_, _ = io.CopyN(to, from, int64(len(content)/2)) // a failure shows in the checksum
		killBusiestMiddle(t, status)
		_, _ = io.Copy(to, from)
	}))
	defer server.Close()

	output(t, program, "testnet", "up", network, "--scenario=testdata/fast", "--epoch=10m", "--allow", server.Listener.Addr().String())
	defer func() {
		output(t, program, "testnet", "down", network)
		for _, h := range status.Hosts {
			if syscall.Kill(h.PID, 0) == nil {
				t.Errorf("%s outlived the network", h.Name)
			}
		}
	}()
	if err := json.Unmarshal(output(t, program, "testnet", "status", network, "--json"), status); err != nil {
		t.Fatal(err)
	}
	socks := testkit.ServerAddress()
	proxy := exec.CommandContext(t.Context(), program, "proxy", "--network", status.Network, "--listen", socks, "--memory-only")
	if err := proxy.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = proxy.Wait() })
	testkit.Eventually(t, "the proxy", func() bool {
		conn, err := net.Dial("tcp", socks)
		return err == nil && conn.Close() == nil
	})

	curl := []string{"-sS", "--max-time", "240", "--noproxy", "", "-w", "%{stderr}%{time_total} s\n", "--socks5-hostname", socks, server.URL}
	if got := output(t, "curl", curl...); !bytes.Equal(got, content) {
		t.Errorf("the download of %d bytes differs", len(got))
	}
	if got, want := output(t, "curl", append(curl, "--upload-file", file)...), fmt.Sprintf("%x", sha256.Sum256(content)); string(got) != want {
		t.Errorf("the upload's checksum is %s, want %s", got, want)
	}
}
