//go:build knownbugs

package inbox

import (
	"bytes"
	"os"
	"testing"
	"time"

	"lanternpost/internal/seal"
)

func TestKnownBugAnOldFolderRevivesARevokedKey(t *testing.T) {
	m, key := newMovingInbox(t, InitOptions{}), seal.NewNewsroomKey()
	cards := seal.Cards{must(seal.NewKey("alice")).Card(), must(seal.NewKey("bob")).Card()}
	first := must(key.Sign(cards, seal.Stamp{}, time.Now(), time.Hour))
	check(m.SetMasthead(m.ctx, first.Text()))
	var backup bytes.Buffer
	m.backUpTo(&backup)
	check(m.SetMasthead(m.ctx, must(key.Sign(cards[1:], first.Stamp, time.Now(), time.Hour)).Text()))
	m.stopAll()
	check(os.WriteFile(m.config.LastMasthead(), []byte(first.Text()), 0o600))
	check(m.restore(m.config, &backup))
	m.runAsFound()
	if err := m.resumeAs(WentBackSendReplies); err == nil {
		if text, _, _ := m.latestMasthead(m.ctx); text == first.Text() {
			t.Error("the inbox serves with the masthead that names the revoked key")
		}
	}
}
