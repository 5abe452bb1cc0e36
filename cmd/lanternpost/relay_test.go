package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestVolunteer(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.NewWith(t, lanterntest.Options{Epoch: 2 * time.Second}).NetworkFile}
	n.run("error.*relay init", "status")
	n.run("error.*not a rate", "relay", "init", "--network", n.network, "--bandwidth", "20")
	n.run("Back up state/identity.key", "relay", "init", "--network", n.network, "--bandwidth", "20Mbit/s", "--listen", testkit.ServerAddress(),
		"--allow-private", "127.0.0.1/32,10.0.0.0/8")
	n.run(`bandwidth +20 Mbit/s.*127.0.0.1/32 10.0.0.0/8`, "relay", "check")
	n.run("error.*not in service", "relay", "status")

	relay, file := n.command("relay", "run"), filepath.Join(n.dir, "relay.toml")
	n.check(relay.Start())
	shows := func(want string) {
		testkit.Eventually(t, want, func() bool {
			output, err := n.command("status").Output()
			return err == nil && strings.Contains(string(output), want)
		})
	}
	reload := func(from, to string) {
		n.check(os.WriteFile(file, []byte(strings.Replace(string(testkit.Must(os.ReadFile(file))), from, to, 1)), 0o600))
		n.check(relay.Process.Signal(syscall.SIGHUP))
	}
	shows("capped at 20 Mbit/s")
	reload("20 Mbit/s", "fast")
	n.run(`error.*relay.toml: line \d+.*not a rate`, "relay", "check")
	reload("fast", "5 Mbit/s")
	shows("capped at 5 Mbit/s")
	n.check(relay.Process.Signal(syscall.SIGTERM))
	n.check(relay.Wait())
}

func TestANewRelayOffersToBeAnExitUnlessItDeclines(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t).NetworkFile
	for options, want := range map[string][2]bool{
		"": {true, true}, "--no-exit": {true, false}, "--no-entry": {false, false}, "--no-entry --exit": {false, true},
	} {
		n := newsroom{t, t.TempDir(), network}
		output := n.run("(?s)Wrote.*", append([]string{"relay", "init", "--network", network, "--bandwidth", "20Mbit/s"}, strings.Fields(options)...)...)[0]
		file := filepath.Join(n.dir, "relay.toml")
		if cfg := testkit.Must(relayd.Load(file)); [2]bool{cfg.Entry, cfg.Exit} != want || strings.Contains(output, "set exit = false") != cfg.Exit {
			t.Errorf("%q gave entry %v and exit %v, and said:\n%s", options, cfg.Entry, cfg.Exit, output)
		}
		n.check(os.WriteFile(file, []byte(`bandwidth = "20 Mbit/s"`), 0o600))
		if testkit.Must(relayd.Load(file)).Exit {
			t.Error("a file that does not name the setting made an exit")
		}
	}
}
