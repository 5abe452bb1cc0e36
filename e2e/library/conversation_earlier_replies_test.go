package library_test

import (
	"archive/zip"
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

var releases = []string{"8b727a2", "faa8cd6", "fde07fa", "dadca897", "cc7f4c5d", "81d37841"}

func hasMarks(release string) bool { return slices.Index(releases, release) >= 4 }

// upgraded is what testdata/replies/make.sh has had a release leave, with the inbox running on one of its two stores.
type upgraded struct {
	*answered
	fixture string
	notices string
}

func upgrade(t *testing.T, release, store, name, files string) *upgraded {
	archive := testkit.Must(zip.OpenReader("testdata/replies/" + release + ".zip"))
	defer archive.Close()
	u := &upgraded{answered: &answered{post: newPost(t)}, fixture: t.TempDir()}
	testkit.Must(0, os.CopyFS(u.fixture, archive))
	testkit.Must(0, filepath.WalkDir(u.fixture, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	u.restoreFrom(filepath.Join(u.fixture, store))
	api := httptest.NewServer(u.Handler(strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(u.dir, "api.token")))))))
	defer api.Close()
	testkit.Must(0, inbox.Backup(t.Context(), inbox.Config{Dir: u.dir, API: api.Listener.Addr().String()}, io.Discard)) // an upgrade's first step
	u.into = lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: filepath.Join(u.fixture, files)}
	u.cfg = lanternpost.ConversationConfig{
		Path: filepath.Join(u.fixture, name), Inbox: u.Key() + "@" + u.place, Moved: true,
		OnLoss:   func(loss *lanternpost.Loss) error { u.losses = append(u.losses, loss); return nil },
		OnNotice: func(notice string) { u.notices += notice },
	}
	return u
}

func TestTheRepliesOfEachReleaseCarryOn(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u, isFirst := upgrade(t, release, "latest", "conversation.toml", "files"), release == releases[0]
			if first := u.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}); isFirst || hasMarks(release) {
				if first != nil {
					t.Errorf("it was given %+v", first)
				}
			} else if len(first) != 1 || !first[0].Doubtful || first[0].File.Name != "listed" { // which it may have passed as deleted
				t.Errorf("it was given %+v", first)
			}
			if isFirst { // whose replies were only texts, and could not be withdrawn
				u.expectGiven(true, "read true;withdrawn true;")
			} else {
				u.expectSaved("listed")
				u.expectTaken(true, true, true, false)
				u.into.All = true
				u.expectReplies(u.into, ": read", ": saved saved", ": listed listed", ": ")
				if saved := testkit.Must(os.ReadDir(u.into.Into)); len(saved) != 2 {
					t.Errorf("the folder has %v", saved)
				}
			}
			if told := strings.Count(u.notices, "count of this conversation's files is 1."); isFirst != (told == 1) || u.losses != nil {
				t.Errorf("it has said %q, and told of the losses %v", u.notices, u.losses)
			}

			// It now knows every earlier reply, so a restore casts no doubt on a new one.
			restore := u.snapshot()
			u.postText("later")
			u.expectNew("later")
			restore()
			u.postText("last")
			u.postText("later")
			u.expectNew("last")
		})
	}
}

func TestAnUpgradeHidesNoReplyWhoseWithdrawalARestoreHasUndone(t *testing.T) {
	t.Parallel()
	for _, release := range releases[1:] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := upgrade(t, release, "backup", "conversation.toml", "files")
			testkit.Must(0, u.open().Send(testkit.Context(t), letter("key", "a send comes first"), nil))
			u.expectTaken(true, true, false, false)
			if hasMarks(release) {
				u.expectNew("withdrawn")
			} else if u.expectNew("listed?", "withdrawn?"); u.losses != nil {
				t.Errorf("it claims the losses %v", u.losses)
			}
			u.expectNew()
			u.expectTaken(true, true, true, true)
		})
	}
}

func TestAReplyThatAnEarlierReleaseHasGoneBackOnIsNotNew(t *testing.T) {
	t.Parallel()
	for _, release := range releases[2:4] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := upgrade(t, release, "backup", "gone-back.toml", "files")
			u.postText("later")
			u.expectNew("read?", "saved?", "listed?", "withdrawn?", "later")
		})
	}
}

func TestASealedReplyOfAnEarlierReleaseIsKnownWhenItIsPostedAgain(t *testing.T) {
	t.Parallel()
	for _, release := range releases[4:] {
		for _, saves := range []bool{false, true} {
			u, ctx := upgrade(t, release, "backup", "sealed.toml", "sealed-files"), testkit.Context(t)
			thread := u.threadOf(testkit.Must(reporter.LoadKey(u.fixture, nil)))
			// The command numbers the keys of its files.
			testkit.Must(0, errors.Join(thread.Reply(ctx, "key", []byte("thanks")), thread.ReplyFile(ctx, "key file 1", "form", strings.NewReader("form"))))
			testkit.Must(0, thread.ReplyFile(ctx, "other", "new", strings.NewReader(strings.Repeat("new", 100_000))))
			if saves {
				u.expectNew("new")
			} else {
				u.expectReplies(lanternpost.ReceiveOptions{}, ": unopened")
			}
			u.expectTaken(true, true, saves)
		}
	}
}

func TestASealedReplyOfAnEarlierReleaseKeepsItsNameAndItsOneCopy(t *testing.T) {
	t.Parallel()
	for _, release := range releases[4:] {
		for _, store := range []string{"backup", "latest"} {
			u, ctx := upgrade(t, release, store, "sealed.toml", "sealed-files"), testkit.Context(t)
			u.into.All = true
			ids := func() (ids []string) {
				for _, reply := range u.receive(u.into) {
					if ids = append(ids, reply.ID); !reply.Seen {
						t.Errorf("%s, %s: %+v is new", release, store, reply)
					}
				}
				return ids
			}
			first, copies := ids(), u.filesLeft("*")
			if store == "latest" { // so the upgraded conversation has seen the first envelopes
				u.restoreFrom(filepath.Join(u.fixture, "backup"))
			}
			thread := u.threadOf(testkit.Must(reporter.LoadKey(u.fixture, nil)))
			testkit.Must(0, errors.Join(thread.Reply(ctx, "key", []byte("thanks")), thread.ReplyFile(ctx, "key file 1", "form", strings.NewReader("form"))))
			again := ids()
			if len(again) != 2 || !strings.HasSuffix(copies[0], again[1][24:]+"-form") || store == "latest" && !slices.Equal(again, first) {
				t.Errorf("%s, %s: %q with the copy %q have come again as %q", release, store, first, copies, again)
			}
			if saved := u.filesLeft("*"); !slices.Equal(saved, copies) {
				t.Errorf("%s, %s: the folder has %q", release, store, saved)
			}
		}
	}
}

// The upgraded conversation first connects only once the file has been posted again.
func TestASealedFileThatIsPostedAgainBeforeTheUpgradeConnectsIsSavedOnce(t *testing.T) {
	t.Parallel()
	u := upgrade(t, releases[5], "backup", "sealed.toml", "sealed-files")
	const firstCode = "b33b26a4" // the end of its ID, as in the name of the fixture's copy
	thread := u.threadOf(testkit.Must(reporter.LoadKey(u.fixture, nil)))
	testkit.Must(0, thread.ReplyFile(testkit.Context(t), "key file 1", "form", strings.NewReader("form")))
	u.into.All = true
	if replies := u.receive(u.into); len(replies) != 1 || !strings.HasSuffix(replies[0].ID, firstCode) {
		t.Errorf("the file %s has come again as %+v", firstCode, replies)
	}
	if saved := u.filesLeft("*"); len(saved) != 1 {
		t.Errorf("the folder has %q", saved)
	}
}

// The state lists only its last replies, and the restore comes before the conversation could learn the others.
func TestAReplyThatAnEarlierStateHasForgottenIsDoubtful(t *testing.T) {
	t.Parallel()
	u := upgrade(t, "dadca897", "backup", "conversation.toml", "files")
	restore := u.snapshot()
	testkit.Must(0, u.open().Send(testkit.Context(t), letter("key", "lost"), nil))
	restore()
	unshown, asked := testkit.Must(u.Replies(t.Context(), u.id(), 3, 1))[0].ID.String(), false
	u.into.Has = func(id string) (bool, error) { asked = asked || id == unshown; return id != unshown, nil }
	if u.expectNew("withdrawn"); !asked || len(u.losses) != 1 {
		t.Errorf("Has was asked: %t, after the losses %v", asked, u.losses)
	}
	u.expectTaken(true, true, true, true)
}
