package inbox

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestSourcesLeaveTheStoreItsDescriptors(t *testing.T) {
	const spare = 200
	var limit syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: embedded.OpenFiles + spare, Max: limit.Max}))
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	early := r.source()
	check(r.send(early, "before"))
	for range 2 * spare {
		defer must(r.dial(r.ctx)).Close()
	}
	r.wantError(refusalOn(r.rawHello(r.newState())), message.ErrCrowded)
	if open := r.seats.taken(); open >= spare {
		t.Errorf("%d connections are open", open)
	}
	check(r.send(early, "after"))
}

func TestTheMostShardsLeaveRoomForSourcesUnderAnOrdinaryLimit(t *testing.T) {
	const ordinary = 4096
	var limit syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: ordinary, Max: limit.Max}))
	defer func() { check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	dir := testkit.QuietDir(t)
	must(Init(dir, InitOptions{Peers: peerAddresses(3), Shards: store.MaxShards}))
	before := len(must(os.ReadDir("/proc/self/fd")))
	in := must(Open(t.Context(), settingsIn(dir)))
	defer in.Close()
	own := len(must(os.ReadDir("/proc/self/fd"))) - before
	if sources, _ := settingsIn(dir).shareDescriptors(); own > store.MaxShards*embedded.OwnFiles || sources < ordinary/3 {
		t.Errorf("the shards hold %d descriptors, and leave sources %d", own, sources)
	}
}
