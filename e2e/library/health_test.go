package library_test

import (
	"strings"
	"testing"
	"time"

	"lanternpost"
)

func TestKeepAliveOutsideItsLimitsIsRefused(t *testing.T) {
	for _, keepAlive := range []time.Duration{-time.Second, 25, 2 * time.Minute} {
		if _, err := lanternpost.New(lanternpost.Config{KeepAlive: keepAlive}); err == nil || !strings.Contains(err.Error(), "from 1s to 1m40s") {
			t.Errorf("%v: %v", keepAlive, err)
		}
	}
}
