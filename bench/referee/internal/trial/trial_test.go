package trial

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

const ms = time.Millisecond

// cases are messages, with the waits that they have on an idle machine.
var cases = []struct {
	name            string
	at, least, most time.Duration
}{
	{"healthy", 100 * ms, 20 * ms, 60 * ms},
	{"paused", 500 * ms, 300 * ms, 400 * ms},
	{"cut", 1100 * ms, 300 * ms, 1200 * ms},
	{"killed", 2600 * ms, 300 * ms, 1200 * ms},
	{"capped", 4100 * ms, 320 * ms, 450 * ms},
}

// playFaults plays one message into each kind of fault, with no relays, and returns the waits.
func playFaults(t *testing.T) []time.Duration {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	adapter := filepath.Join(t.TempDir(), "direct-adapter")
	if out, err := exec.Command("go", "build", "-o", adapter, "../../cmd/direct-adapter").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	const client, destination = 0, 1
	s := &scenario.Scenario{
		Hosts: []scenario.Host{
			{Name: "c", Kind: scenario.Client, Mbit: 100, Region: "r"},
			{Name: "d", Kind: scenario.Destination, Mbit: 100, Region: "r"},
		},
		Delays:  []scenario.Delay{{From: "r", To: "r", OneWay: 10 * ms}},
		Streams: []scenario.Stream{{Name: "s", User: "u", Client: client, Destination: destination}},
		Faults: []scenario.Fault{
			{At: 400 * ms, Action: scenario.Pause, Host: client},
			{At: 800 * ms, Action: scenario.Resume, Host: client},
			{At: 1000 * ms, Action: scenario.Cut, Host: destination},
			{At: 1400 * ms, Action: scenario.Heal, Host: destination},
			{At: 2500 * ms, Action: scenario.Kill, Host: client},
			{At: 2900 * ms, Action: scenario.Restart, Host: client},
			{At: 4000 * ms, Action: scenario.Cap, Host: destination, Value: 0.1},
		},
	}
	for _, c := range cases {
		s.Sends = append(s.Sends, scenario.Send{At: c.at, Bytes: 4000})
	}
	r, err := Run(t.Context(), s, Options{
		Adapter: []string{adapter}, WorkDir: t.TempDir(), TCPCongestion: "cubic", Patience: 10 * time.Second, Drain: time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	if r.Senders.Closed != 1 || len(r.Crashed) != 0 {
		t.Errorf("%d connections closed, want 1; crashed: %v", r.Senders.Closed, r.Crashed)
	}
	return r.Senders.Waits
}

func TestEveryMessageOutlastsItsFault(t *testing.T) {
	for i, wait := range playFaults(t) {
		if wait < 20*ms || wait == figures.Never {
			t.Errorf("%s: waited %v, want a round trip at least", cases[i].name, wait)
		}
	}
}
