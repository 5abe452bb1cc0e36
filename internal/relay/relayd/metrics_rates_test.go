package relayd

import "testing"

func TestRatesAreReportedInBytesAndUnderTheirReleasedNames(t *testing.T) {
	got := map[string]float64{}
	note := func(name, _ string, value float64, _ ...string) { got[name] += value }
	Status{Bandwidth: 8000, Capacity: 1600, EndWeight: 800}.emit(note, note)
	for name, bytes := range map[string]float64{"bandwidth": 1000, "capacity": 200, "weight": 100} {
		if got[name+"_bytes_per_second"] != bytes || got[name+"_bits_per_second"] != 8*bytes {
			t.Errorf("%s should be %v bytes a second: %v", name, bytes, got)
		}
	}
}
