package threads

import "testing"

const stat = `cpu  900 0 0 900 0 0 0 0 0 0
cpu0 1 2 3 40 50 6 7 8 900 900
cpu1 100 0 0 0 0 0 0 0 0 0
cpu2 10 0 0 5 0 0 0 0 0 0
intr 1 2 3
`

func TestOnlyOurOwnCPUsCount(t *testing.T) {
	if idle, stolen, all := cpuTicks([]byte(stat), func(cpu int) bool { return cpu != 1 }); idle != 95 || stolen != 8 || all != 132 {
		t.Errorf("%d of %d ticks were idle", idle, all)
	}
}

func FuzzCPUTicks(f *testing.F) {
	f.Add(stat)
	f.Fuzz(func(t *testing.T, text string) {
		if idle, stolen, all := cpuTicks([]byte(text), func(int) bool { return false }); idle+stolen+all != 0 {
			t.Errorf("no CPU counts, yet %d of %d ticks were idle", idle, all)
		}
	})
}
