package store

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternpost/internal/lab/testkit"
)

// filterAdjtimex puts this thread under a filter of system calls, which has a verdict on that one.
func filterAdjtimex(verdict uint32) {
	runtime.LockOSThread()
	rules := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_ADJTIMEX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: verdict},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	testkit.Must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		panic(errno)
	}
}

func TestTheClockIsAskedAboutUnlessAFilterWouldKillForThat(t *testing.T) {
	const variable = "LANTERNPOST_TEST_VERDICT"
	var verdict uint32
	if _, err := fmt.Sscan(os.Getenv(variable), &verdict); err == nil {
		filterAdjtimex(verdict)
		synchronised()
		fmt.Println("asks:", survivesAsking())
		return
	}
	for verdict, asks := range map[uint32]bool{
		unix.SECCOMP_RET_ALLOW: true, unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM): true,
		unix.SECCOMP_RET_KILL_PROCESS: false, unix.SECCOMP_RET_KILL_THREAD: false, unix.SECCOMP_RET_TRAP: false,
	} {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		process.Env = append(os.Environ(), fmt.Sprint(variable, "=", verdict))
		if said, err := process.CombinedOutput(); err != nil || !strings.Contains(string(said), fmt.Sprint("asks: ", asks)) {
			t.Errorf("under the verdict %#x: %v, %s", verdict, err, said)
		}
	}
}
