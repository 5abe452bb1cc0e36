//go:build !race

package inbox

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

const folderVariable = "LANTERNPOST_TEST_INBOX"

// Sources send the whole budget at once, and are then sent as much, which they do not read.
func TestTheProcessKeepsToItsMemory(t *testing.T) {
	const budget, sources = leastMemory, 64
	if dir := os.Getenv(folderVariable); dir != "" {
		c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
		c.Memory = budget
		c.OwnsProcess = true
		check(Run(testkit.Context(t), c))
		return
	}
	dir, listen := t.TempDir(), testkit.ServerAddress()
	must(Init(dir, InitOptions{Address: listen, Listen: listen, API: testkit.ServerAddress()}))
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	process.Env = append(os.Environ(), folderVariable+"="+dir, "MALLOC_ARENA_MAX=1") // as OwnsProcess asks, and the command sees to
	check(process.Start())
	t.Cleanup(func() { _ = process.Wait() })

	r := &rig{t: t, ctx: testkit.Context(t), identity: must(keys.Load(filepath.Join(dir, keyFile)))}
	r.address.Store(listen)
	remote := must(Connect(must(LoadConfig(filepath.Join(dir, ConfigFile)))))
	defer remote.Close()
	body := noise(MaxMessageSize)
	var sending sync.WaitGroup
	for range sources {
		sending.Go(func() {
			source := r.source()
			check(r.send(source, string(body)))
			check(source.Close())
			must(remote.Reply(r.ctx, source.State().ID(), body, rand.Text()))
			deaf := r.rawHello(source.State())
			t.Cleanup(func() { deaf.NetConn().Close() })
		})
	}
	sending.Wait()
	check(r.send(r.source(), "chat"))

	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid)))
	peak := must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))) << 10
	t.Logf("peak %d MiB", peak>>20)
	if peak > budget {
		t.Errorf("the process took %d MiB of %d", peak>>20, budget>>20)
	}
}
