package figures

import (
	"encoding/json"
	"maps"
	"testing"
	"time"
)

func TestAHistogramSurvivesJSON(t *testing.T) {
	h, read := Histogram{}, Histogram(nil)
	for _, wait := range []time.Duration{0, 7 * time.Millisecond, 7 * time.Millisecond, time.Hour, Never} {
		h.AddWait(wait)
	}
	text, err := json.Marshal(h)
	if err != nil || json.Unmarshal(text, &read) != nil || !maps.Equal(h, read) {
		t.Errorf("%v became %s, and then %v (%v)", h, text, read, err)
	}
}
