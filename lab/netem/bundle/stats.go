package bundle

import (
	"maps"
	"slices"
)

// latestMillis stands for all lateness from there on.
const latestMillis = 1000

// Stats counts what switches did.
type Stats struct {
	Sent    int64 `json:"datagrams_sent"`
	Bundles int64 `json:"bundles"`
	Bytes   int64 `json:"bundle_bytes"`

	HandedOut int64 `json:"datagrams_handed_out"`
	// Late counts those of them that came after they were due, by milliseconds, rounded up.
	Late map[int]int64 `json:"late_by_ms,omitempty"`

	Lost      int64 `json:"datagrams_lost_in_bundles"`
	Overflows int64 `json:"trains_lost_at_intake"` // most have one datagram
	Refused   int64 `json:"refused"`               // malformed, or from or for no machine of the network
}

// Add adds other's counts.
func (s *Stats) Add(other Stats) {
	s.Sent, s.Bundles, s.Bytes, s.HandedOut = s.Sent+other.Sent, s.Bundles+other.Bundles, s.Bytes+other.Bytes, s.HandedOut+other.HandedOut
	s.Lost, s.Overflows, s.Refused = s.Lost+other.Lost, s.Overflows+other.Overflows, s.Refused+other.Refused
	for millis, count := range other.Late {
		s.addLate(millis, count)
	}
}

func (s *Stats) addLate(millis int, count int64) {
	if s.Late == nil {
		s.Late = map[int]int64{}
	}
	s.Late[millis] += count
}

// LateMillis returns the least lateness that at most a share of the datagrams exceeded.
func (s Stats) LateMillis(share float64) int {
	var over int64
	for _, millis := range slices.Backward(slices.Sorted(maps.Keys(s.Late))) {
		if over += s.Late[millis]; float64(over) > share*float64(s.HandedOut) {
			return millis
		}
	}
	return 0
}
