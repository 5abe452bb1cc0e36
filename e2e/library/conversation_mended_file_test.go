package library_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestAFileThatWasSpoiltIsFetchedOnceItIsMended(t *testing.T) {
	t.Parallel()
	p, ctx, content := newPost(t), testkit.Context(t), strings.Repeat("the plan ", 4000)
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")}, nil))
	post := func() {
		testkit.Must(p.ReplyFile(ctx, p.id(), inbox.Attachment{Name: "plan", Size: int64(len(content))}, strings.NewReader(content), "key"))
	}
	into := t.TempDir()
	expect := func(wantHandled, wantSaved int, wantErr error) {
		t.Helper()
		handled, saved := 0, 0
		err := p.open().Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: into}, func(r lanternpost.Received) error {
			if handled++; r.Path != "" {
				saved++
			}
			return nil
		})
		if handled != wantHandled || saved != wantSaved || !errors.Is(err, wantErr) {
			t.Fatalf("%d were handled and %d saved, with %v", handled, saved, err)
		}
	}
	post()
	testkit.Must(0, errors.Join(p.Close(), testkit.Damage(filepath.Join(p.dir, "store", "PIECES"), []byte("the plan"))))
	p.start(p.dir)
	expect(1, 0, lanternpost.ErrDamaged)
	expect(0, 0, nil)
	post()
	expect(1, 1, nil)
	expect(0, 0, nil)
	if !testkit.Must(p.Replies(ctx, p.id(), 0, 1))[0].Taken {
		t.Error("the file is not taken")
	}
}
