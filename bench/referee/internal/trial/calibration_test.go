//go:build calibration

package trial

import "testing"

func TestFaultsShowInWaits(t *testing.T) {
	waits := playFaults(t)
	for i, c := range cases {
		if wait := waits[i]; wait < c.least || wait > c.most {
			t.Errorf("%s: waited %v, want %v to %v", c.name, wait, c.least, c.most)
		}
	}
}
