package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// unit is a daemon that was started as its packaged unit says, with a notification socket of the test's own.
type unit struct {
	newsroom
	text    string
	daemon  *exec.Cmd
	notices net.PacketConn
}

// startUnit returns once the daemon has said that it is ready.
func startUnit(n newsroom, role string, more ...string) unit {
	u := unit{newsroom: n, text: string(testkit.Must(os.ReadFile("../../packaging/lanternpost-" + role + ".service")))}
	if !strings.Contains(u.text, "\nType=notify\n") {
		n.Error("the unit does not wait to be notified")
	}
	socket := "@lanternpost-test-" + keys.Generate().ID().String()
	u.notices = testkit.Must(net.ListenPacket("unixgram", socket))
	n.Cleanup(func() { u.notices.Close() })
	u.daemon = n.command(append(u.arguments("ExecStart"), more...)...)
	u.daemon.Env = append(u.daemon.Env, "NOTIFY_SOCKET="+socket)
	n.check(u.daemon.Start())
	n.Cleanup(func() { _ = u.daemon.Wait() })
	u.says("READY=1")
	return u
}

func (u unit) arguments(key string) []string {
	return strings.Fields(regexp.MustCompile(`\n` + key + `=lanternpost (.*)`).FindStringSubmatch(u.text)[1])
}

func (u unit) says(want string) {
	u.Helper()
	notice := make([]byte, 4096)
	u.check(u.notices.SetReadDeadline(time.Now().Add(time.Minute)))
	size, _, err := u.notices.ReadFrom(notice)
	if err != nil || !strings.HasPrefix(string(notice[:size]), want) {
		u.Fatalf("got %q and %v, want %s", notice[:size], err, want)
	}
}

func (u unit) stop() {
	u.check(u.daemon.Process.Signal(syscall.SIGTERM))
	u.says("STOPPING=1")
	u.check(u.daemon.Wait())
}

// shortDir leaves room for a socket's name, which t.TempDir does not.
func shortDir(t *testing.T) string {
	dir := testkit.Must(os.MkdirTemp("", "unit")) //nolint:usetesting // see above
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func TestARelayTellsSystemdOfItsStartItsReloadsAndItsStop(t *testing.T) {
	t.Parallel()
	n, listen := newsroom{t, shortDir(t), lanterntest.New(t).NetworkFile}, testkit.ServerAddress()
	n.run("Wrote", "relay", "init", "--network", n.network, "--bandwidth", "20Mbit/s", "--listen", listen)
	n.run("error.*no relay answers", "relay", "reload")
	crashed := startUnit(n, "relay")
	n.check(crashed.daemon.Process.Kill())
	_ = crashed.daemon.Wait()
	u, file := startUnit(n, "relay"), filepath.Join(n.dir, "relay.toml")
	original := string(testkit.Must(os.ReadFile(file)))
	change := func(from, to string) {
		n.check(os.WriteFile(file, []byte(strings.Replace(original, from, to, 1)), 0o600))
	}

	change(listen, testkit.ServerAddress())
	n.run("error.*nothing was changed.*listen.*restart", u.arguments("ExecReload")...)
	u.says("STATUS=The last reload was refused")
	change("20 Mbit/s", "fast")
	n.run("error.*not a rate", u.arguments("ExecReload")...)
	n.check(u.daemon.Process.Signal(syscall.SIGHUP))
	u.says("STATUS=The last reload was refused")
	change("20 Mbit/s", "5 Mbit/s")
	n.run("Reloaded", u.arguments("ExecReload")...)
	u.says("STATUS=Reloaded")
	testkit.Eventually(t, "the new cap", func() bool {
		output, _ := n.command("status").Output()
		return strings.Contains(string(output), "capped at 5 Mbit/s")
	})
	u.stop()
}

func TestAnInboxTellsSystemdOnceItServes(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir(), network: "none.toml"}
	n.run("@", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	u := startUnit(n, "inbox")
	n.run("holds", "inbox", "status")
	u.stop()
}

func TestAnAuthorityTellsSystemdOnceItServes(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	address := n.foundAuthority()
	u := startUnit(n, "authority")
	n.check(testkit.Must(net.Dial("tcp", address)).Close())
	n.run("Reloaded", u.arguments("ExecReload")...)
	u.says("STATUS=Reloaded")
	n.run("Witnesses named", "authority", "witness", keys.Generate().ID().String())
	n.check(u.daemon.Process.Signal(syscall.SIGHUP))
	u.says("STATUS=The last reload was refused")
	u.stop()
}

func TestABridgeTellsSystemdOnceItForwards(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("error.*not a loopback address", "bridge", "--plain", "0.0.0.0:0")
	n.run("error.*needs --send-from", "bridge", "--network", "missing.toml")
	u := startUnit(n, "bridge", "--send-from", "0.0.0.0", "--websocket", "127.0.0.1:0", "--plain", "127.0.0.1:0")
	u.says("STATUS=waiting")
	u.says("STATUS=forwarding")
	u.stop()
}
