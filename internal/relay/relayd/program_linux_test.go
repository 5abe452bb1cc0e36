package relayd

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// Whether the kernel follows the advice depends on the file system and on other processes, so this checks that it is given.
func TestASmallRelayReadsItsProgramPageByPage(t *testing.T) {
	const inside = "LANTERNPOST_TEST_SMALL_RELAY"
	if os.Getenv(inside) == "" { // the advice binds a whole process
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		process.Env = append(os.Environ(), inside+"=1")
		if output, err := process.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	advised, cfg := regexp.MustCompile(`VmFlags: rd ex .* rr `), Defaults()
	for _, cfg.Memory = range []config.Size{keptMemory, minMemory} {
		testkit.Must(0, TuneRuntime(cfg))
		if got := advised.Match(testkit.Must(os.ReadFile("/proc/self/smaps"))); got != (cfg.Memory < keptMemory) {
			t.Errorf("with %v, its code is read page by page: %v", cfg.Memory, got)
		}
	}
}
