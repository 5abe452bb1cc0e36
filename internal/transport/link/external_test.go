package link

import (
	"testing"
	"time"
)

func TestAPauseStopsExternalBulkButNotItsChat(t *testing.T) {
	e := NewEndpoint(Config{Bandwidth: 1e9})
	e.now = time.Second
	e.access.update(e.now, &e.scheduler)
	e.PauseBulk(e.now + time.Second)
	var chat, bulk External
	if _, wait := e.ReceivedExternal(&chat, 500, 0); wait != 0 {
		t.Errorf("chat waits %v", wait)
	}
	if _, wait := e.ReceivedExternal(&bulk, 64<<10, 0); wait != time.Second {
		t.Errorf("bulk waits %v", wait)
	}
}
