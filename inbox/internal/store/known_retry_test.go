//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestKnownBugOldRetryCountsAsNew(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.outliveFirstKeyAndFile(s)
	if number := testkit.Must(p.Reply(t.Context(), s.id, nil, "0")); number != 1 {
		t.Errorf("the first key gave reply %d", number)
	}
	if place := p.attach(s, message.AttachmentID{1}, []byte("x")).File; place != 1 {
		t.Errorf("the first file got the place %d", place)
	}
}
