package testnet

import (
	"testing"
	"time"
)

func TestAStartIsATimeOrADelay(t *testing.T) {
	at := time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	for text, want := range map[string]Start{"1799064000": {At: at}, "2027-01-04T12:00:00Z": {At: at}, "+1m30s": {AfterFounding: 90 * time.Second}} {
		var got Start
		if err := got.UnmarshalText([]byte(text)); err != nil || !got.At.Equal(want.At) || got.AfterFounding != want.AfterFounding {
			t.Errorf("%q was read as %v (%v)", text, got, err)
		}
	}
	for _, bad := range []string{"", "+90", "90s", "-5", "noon"} {
		if new(Start).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
