package authority

import (
	"testing"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

func TestBusyAuthorityProbesLessAndLowersWeightsSlowly(t *testing.T) {
	a := allowance{setting: 1e9, bandwidth: 1e9, last: map[keys.ID]int64{}}
	read := func(rate int64, lag float64) int64 {
		rates := []int64{rate}
		a.judge(make([]weights.Candidate, 1), rates, lag)
		return rates[0]
	}
	read(100e6, 0)
	if got := read(10e6, 0.5); got != 95e6 || a.bandwidth != 250e6 {
		t.Errorf("after lag: read %d, with a bandwidth of %d", got, a.bandwidth)
	}
	for range 50 {
		read(10e6, 0.5)
	}
	if got := read(10e6, 0.5); got != 10e6 || a.bandwidth != a.setting/maxSlowdown {
		t.Errorf("after lasting lag: read %d, with a bandwidth of %d", got, a.bandwidth)
	}
	for range 10 {
		if got := read(1e6, 0); got != 1e6 {
			t.Errorf("without lag: read %d", got)
		}
	}
	if a.bandwidth != a.setting {
		t.Errorf("the bandwidth came back only to %d", a.bandwidth)
	}
}
