package library_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestARepeatedSealedReplyIsSavedOnlyIfTheInboxsCopyIsSound(t *testing.T) {
	t.Parallel()
	content := strings.Repeat("long ", 20_000)
	for _, kind := range []string{"text", "file"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			p, ctx := newSealedPost(t), testkit.Context(t)
			testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")}, nil))
			reply := func(key string) error {
				if kind == "file" {
					return p.threadOf(alice).ReplyFile(ctx, key, "form", strings.NewReader(content))
				}
				return p.threadOf(alice).Reply(ctx, key, []byte(content))
			}
			testkit.Must(0, errors.Join(reply("key"), reply("key")))
			ref := testkit.Must(p.Replies(ctx, p.id(), 0, 0))[0].Ref
			testkit.Must(0, errors.Join(p.Close(), testkit.Damage(filepath.Join(p.dir, "store", "PIECES"), []byte("age-encryption"))))
			p.start(p.dir)
			if err := reply("key"); err == nil || !strings.Contains(err.Error(), ref.Short().String()) {
				t.Errorf("the repeat of a damaged one gave %v", err)
			}
			testkit.Must(0, errors.Join(p.Withdraw(ctx, p.id(), ref), reply("another"), reply("another")))
			if err := reply("key"); !errors.Is(err, reporter.ErrDeleted) {
				t.Errorf("the repeat of a deleted one gave %v", err)
			}
		})
	}
}
