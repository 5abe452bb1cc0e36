package threads

import (
	"runtime"
	"testing"
	"time"
)

func TestAProcessThatUsesAllItsThreadsIsLoadedHoweverIdleItsMachine(t *testing.T) {
	now := time.Now()
	var l Load
	l.Share(now)
	l.used -= time.Duration(runtime.GOMAXPROCS(0)) * time.Hour
	if share := l.Share(now.Add(time.Hour)); share != 1 {
		t.Errorf("its share is %v", share)
	}
}
