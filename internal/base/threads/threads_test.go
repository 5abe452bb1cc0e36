package threads

import (
	"runtime"
	"testing"
)

func TestOnlyAProcessThatAllowsItLosesThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	most = 0
	expect := func(threads int, isReduced bool) {
		t.Helper()
		if got := runtime.GOMAXPROCS(0); got != threads || Reduced() != isReduced {
			t.Errorf("%d threads, and Reduced is %v", got, Reduced())
		}
	}
	Reduce(true)
	expect(2, false)
	Allow(3)
	expect(3, false)
	Reduce(true)
	expect(1, true)
	Reduce(false)
	expect(3, false)
}
