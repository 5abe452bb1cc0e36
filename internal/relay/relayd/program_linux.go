package relayd

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// shrinkProgram has the kernel drop the program's file from memory, and read back only the pages that are used. It would otherwise
// keep up to 2 MiB around each. This is only advice, which does not hold for pages that another process has mapped.
func shrinkProgram() {
	if program, err := os.Open("/proc/self/exe"); err == nil {
		_ = program.Sync() // what has just been installed cannot be dropped until it is written
		_ = program.Close()
	}
	name, _ := os.Readlink("/proc/self/exe")
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err != nil || strings.Contains(access, "w") || !strings.HasSuffix(line, " "+name+"\n") {
			continue
		}
		for _, advice := range []uintptr{unix.MADV_NOHUGEPAGE, unix.MADV_RANDOM, unix.MADV_PAGEOUT} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, advice)
		}
	}
}
