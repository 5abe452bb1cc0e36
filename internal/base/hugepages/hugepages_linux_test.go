package hugepages

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

var kept [][]byte

// mapping returns what /proc/self/smaps says of the memory around an address: its resident kB, and its flags.
func mapping(t *testing.T, at uintptr) (resident int, flags string) {
	text, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inside := false
	for line := range strings.Lines(string(text)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= at && at < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return resident, line
		} else if inside {
			_, _ = fmt.Sscanf(line, "Rss: %d", &resident)
		}
	}
	t.Fatal("the address is not mapped")
	return 0, ""
}

func TestTheHeapGrowsIntoAdvisedMemoryThatIsNotResidentUntilThen(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	kept = append(kept, make([]byte, 100))
	Use(1 << 30)
	if _, flags := mapping(t, uintptr(unsafe.Pointer(&kept[0][0]))); !strings.Contains(flags, " hg") {
		t.Errorf("the heap that was in use already has %s", flags)
	}
	for range 32 {
		kept = append(kept, make([]byte, 1<<20))
	}
	resident, flags := mapping(t, uintptr(unsafe.Pointer(&kept[len(kept)-1][0])))
	if !strings.Contains(flags, " hg") || resident > 64<<10 {
		t.Errorf("after 32 MiB of growth, the heap has %d kB resident and %s", resident, flags)
	}
}
