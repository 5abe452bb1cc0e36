package relayd

import (
	"strings"
	"testing"

	"lanternpost/internal/directory"
)

func TestStatusSaysWhenAMeasurementIsAnEarlierOne(t *testing.T) {
	for readings, want := range map[int]string{0: "10 Mbit/s in an earlier epoch; 0 of 4", 3: "10 Mbit/s, by 3 of 4"} {
		var r report
		findings{authorities: 4, standing: directory.Standing{MeasuredKbit: 10_000, Measured: readings}}.describeStanding(&r)
		if !strings.Contains(r.String(), want) {
			t.Errorf("it should say %q:\n%s", want, r.String())
		}
	}
}
