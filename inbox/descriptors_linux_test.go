package inbox

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/message"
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
