package relayd

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
)

// initRelay returns the path of a new relay's configuration, and what Init was given.
func initRelay(t *testing.T) (string, Config) {
	cfg, path := Defaults(), filepath.Join(t.TempDir(), "relay.toml")
	cfg.Network, cfg.Bandwidth, cfg.Quota.Monthly = filepath.Join(t.TempDir(), "theirs.toml"), 20e6, 1e12
	if err := (network.File{Authorities: []consensus.Authority{{ID: keys.Generate().ID(), Address: "127.0.0.1:1"}}}).Save(cfg.Network); err != nil {
		t.Fatal(err)
	}
	testkit.Must(Init(path, cfg))
	return path, cfg
}

func TestInitWritesWhatLoadReads(t *testing.T) {
	path, given := initRelay(t)
	want := given
	want.Network, want.StateDir = config.Resolve(path, "network.toml"), config.Resolve(path, "state")
	cfg := testkit.Must(Load(path))
	if !reflect.DeepEqual(cfg, want) || cfg.Exit {
		t.Errorf("got %+v, want %+v", cfg, want)
	}
	if report := testkit.Must(Check(t.Context(), cfg)); !strings.Contains(report, "20 Mbit/s each way") || !strings.Contains(report, "1 TB (sum)") {
		t.Errorf("check printed:\n%s", report)
	}

	if _, err := Init(path, given); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second init: %v", err)
	}
	_ = os.Remove(path)
	if id := testkit.Must(keys.Load(IdentityPath(cfg))).ID(); testkit.Must(Init(path, given)) != id {
		t.Error("init replaced the identity")
	}
}

func TestCheckNamesEachProblem(t *testing.T) {
	path, _ := initRelay(t)
	const valid = "bandwidth = '20 Mbit/s'\n"
	for text, want := range map[string]string{
		"":                                      "bandwidth: required",
		"bandwidth = 20":                        "is not a rate",
		"bandwidth = '20 bit/s'":                "is not between",
		valid + "bandwith = 1":                  `unknown key "bandwith"`,
		valid + "listen = '8443'":               "listen:",
		valid + "address = 'localhost'":         "address:",
		valid + "address = '0.0.0.0:1'":         "address:",
		valid + "address6 = '127.0.0.1:1'":      "address6:",
		valid + "metrics = '0.0.0.0:9035'":      "not a loopback address",
		valid + "drain = '1h'":                  "drain:",
		valid + "memory = '9000 TB'":            "this machine or container",
		valid + "allow_private = ['10.0.0.5']":  "allow_private",
		valid + "family_key = 'absent.key'":     "family_key:",
		valid + "network = 'relay.toml'":        "network:",
		valid + "state_dir = '.'":               "identity.key is missing",
		valid + "[quota]\nreset_day = 32":       "quota.reset_day",
		valid + "[quota]\ncount = 'both'":       "quota.count",
		valid + "[quota]\nmonthly = '1 kB'":     "quota.monthly",
		valid + "[quota]\nmonthly = '1 Gbit/s'": "is not a size",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cfg, err := Load(path)
		if err == nil {
			_, err = Check(t.Context(), cfg)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestRunNeverReplacesAKey(t *testing.T) {
	path, _ := initRelay(t)
	cfg := testkit.Must(Load(path))
	if err := os.WriteFile(IdentityPath(cfg), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Run(t.Context(), cfg, Hooks{}); err == nil || string(testkit.Must(os.ReadFile(IdentityPath(cfg)))) != "damaged" {
		t.Errorf("with a damaged key: %v", err)
	}
	_ = os.Remove(IdentityPath(cfg))
	if err := Run(t.Context(), cfg, Hooks{}); err == nil || !strings.Contains(err.Error(), "restore it") {
		t.Errorf("with a lost key: %v", err)
	}
}

// The folder may be on a volume that is not mounted.
func TestRunMakesNoNewRelayWhenItsStateFolderIsMissing(t *testing.T) {
	path, _ := initRelay(t)
	cfg := testkit.Must(Load(path))
	cfg.Listen = "127.0.0.1:0"
	testkit.Must(0, os.RemoveAll(cfg.StateDir))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := Run(ctx, cfg, Hooks{}); err == nil || !strings.Contains(err.Error(), "identity.key is missing") {
		t.Errorf("got %v", err)
	}
	if _, err := os.Stat(cfg.StateDir); err == nil {
		t.Error("it has made the folder")
	}
}

func TestLimitsFitTheMachine(t *testing.T) {
	cfg, container := Defaults(), machine{memory: 256 << 20, descriptors: 1024}
	cfg.Bandwidth = 100e6
	l := testkit.Must(container.share(cfg))
	if l.memory != 128<<20 || l.tunnels == 0 || l.relay+int64(l.tunnels)*tunnelBytes != l.memory || len(container.warnings(cfg)) > 0 {
		t.Errorf("got %+v, %v", l, container.warnings(cfg))
	}
	if cfg.Exit = true; len(container.warnings(cfg)) != 1 {
		t.Error("no warning for an exit with few descriptors")
	}
	if l = testkit.Must(container.share(cfg)); l.destinations < 800 || l.destinations+2*l.tunnels+spareDescriptors > 1024 {
		t.Errorf("an exit shares 1,024 descriptors as %+v", l)
	}
	container.descriptors = 100
	if _, err := container.share(cfg); err == nil {
		t.Error("would start with 100 descriptors")
	}
}
