//go:build knownbugs

package inbox

import (
	"io"
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugDamageIsUntold(t *testing.T) {
	m, content := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.damage(content)
	if m.sources[0].Attach(m.ctx, file("minutes", content, "key")) != nil {
		return // so the source has been told
	}
	all := m.all()
	if _, err := io.ReadAll(must(m.OpenAttachment(m.ctx, all[len(all)-1].Ref))); err != nil {
		t.Errorf("a file that was sent again is called saved, but: %v", err)
	}
}
