package store

import (
	"sync/atomic"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAReplyWhoseBodyTheBackupLeftOutIsListedAsLost(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	old, restored, s := failingPieces(t, &fails), privateDB(t), newSource(1)
	p := start(t, old, roomy)
	p.send(s, []byte("tip"))
	testkit.Must(p.reply(s, []byte("short"), ""))
	large := testkit.Must(p.reply(s, testkit.Random(30_000), ""))
	fails.Store(true)
	var carry Carry
	for number, page := uint64(0), (BackupPage{}); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 1, number))))
		testkit.Must(0, page.Apply(t.Context(), restored))
		carry.AddLeftOut(page)
	}
	if lost := testkit.Must(carry.LostReplies(t.Context(), restored, old)); len(lost) != 1 || lost[0].Number != large {
		t.Errorf("the lost replies are %+v", lost)
	}
}
