package library_test

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/conversation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func (p *post) ids() (ids []inbox.MessageID) {
	for _, m := range p.held() {
		ids = append(ids, m.ID)
	}
	return ids
}

func (p *post) queueAndFlush(letters ...lanternpost.Letter) {
	talk := p.open()
	for _, l := range letters {
		testkit.Must(talk.Queue(l))
	}
	testkit.Must(0, talk.Flush(testkit.Context(p.t)))
}

func TestNoChangeOfReportersMakesALetterNew(t *testing.T) {
	t.Parallel()
	p, e, ctx := newPost(t), newEditor(), testkit.Context(t)
	carol := testkit.Must(seal.NewKey("carol"))
	p.invite(e.sign(time.Hour, alice, carol))
	tip := p.onDisk("tip", 10)
	id := testkit.Must(p.open().Queue(tip))
	for _, reporters := range [][]*seal.Key{{alice, bob, carol}, {alice, bob}} {
		p.publish(e.sign(time.Hour, reporters...))
		testkit.Must(0, meetLoss(ctx, p.open()))
		if again := testkit.Must(p.open().Queue(tip)); again != id || len(testkit.Must(p.open().Outbox())) != 1 {
			t.Errorf("%s became %s", id, again)
		}
		testkit.Must(0, errors.Join(p.open().Flush(ctx), p.open().Send(ctx, tip, nil)))
		if len(p.held()) != 2 {
			t.Fatalf("the inbox has %d parts", len(p.held()))
		}
	}
}

func TestALetterArrivesOnceThoughAllItsReadersHaveGone(t *testing.T) {
	t.Parallel()
	p, e, newAlice := newPost(t), newEditor(), testkit.Must(seal.NewKey("alice"))
	p.invite(e.sign(time.Hour, alice))
	var warnings atomic.Int32
	p.cfg.OnNotice = func(notice string) { warnings.Add(int32(strings.Count(notice, "under a new key"))) }
	file := p.onDisk("", 10)
	for round, reporters := range [][]*seal.Key{{alice}, {newAlice}, {newAlice, bob}} {
		p.publish(e.sign(time.Hour, reporters...))
		testkit.Must(0, errors.Join(p.sendFor(p.open(), "", "for all"), p.sendFor(p.open(), "alice", "for alice")))
		if p.queueAndFlush(file); len(p.held()) != 3 || warnings.Load() != int32(3*round) {
			t.Fatalf("after %d changes, the inbox has %d parts and the source %d warnings", round, len(p.held()), warnings.Load())
		}
	}
	testkit.Must(0, p.open().Send(testkit.Context(t), letter("new", "for all"), nil))
	p.expectTips(newAlice, "for all")
}

func TestAFileKeepsItsIDThoughItsUploadWasRemoved(t *testing.T) {
	t.Parallel()
	p, ctx, notices := newPost(t), testkit.Context(t), 0
	restore, tip := p.restorer(), p.onDisk("", 20<<20)
	remove := sync.OnceFunc(func() { testkit.Must(0, p.DeleteStream(ctx, p.id())) })
	p.open()
	p.cfg.OnNotice = func(string) { notices++ }
	p.cfg.OnProgress = func(done lanternpost.Progress) {
		if done.Done > 0 {
			remove()
		}
	}
	testkit.Must(0, p.open().Send(ctx, tip, nil))
	first := p.ids()
	if len(first) != 1 || notices == 0 {
		t.Fatalf("the inbox has %v, after %d notices", first, notices)
	}
	restore()
	if testkit.Must(0, p.open().Send(ctx, tip, nil)); !slices.Equal(p.ids(), first) {
		t.Errorf("%v became %v", first, p.ids())
	}
}

// namedByReaders opens what testdata/names/make.sh has had the release leave which named letters so.
func namedByReaders(t *testing.T, name string) (_ *post, fixture string) {
	archive := testkit.Must(zip.OpenReader("testdata/names/67f89e29.zip"))
	defer archive.Close()
	p, fixture := newPost(t), t.TempDir()
	testkit.Must(0, os.CopyFS(fixture, archive))
	testkit.Must(0, filepath.WalkDir(fixture, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	p.restoreFrom(filepath.Join(fixture, "store"))
	p.cfg.Path, p.cfg.Inbox, p.cfg.Moved = filepath.Join(fixture, "conversations", name), p.Key()+"@"+p.place, true
	return p, fixture
}

func TestWhatWasNamedByItsReadersArrivesOnce(t *testing.T) {
	t.Parallel()
	p, fixture := namedByReaders(t, "sealed.toml")
	letters := func() []lanternpost.Letter {
		all := []lanternpost.Letter{letter("3", "three", "third"), letter("1", "one", "first"), letter("2", "two", "second")}
		all[2].For = "bob"
		return all
	}
	before, cards := p.ids(), testkit.Must(conversation.Open(p.cfg.Path, nil)).Reporters
	p.invite(seal.Masthead{Reporters: append(cards, testkit.Must(seal.NewKey("carol")).Card())})
	p.cfg.NewReporters = true
	for range 2 {
		if p.queueAndFlush(letters()...); len(p.held()) != 6 || !slices.Equal(p.ids()[:len(before)], before) {
			t.Fatalf("the inbox had %v, and has %v", before, p.ids())
		}
	}
	before = p.ids()
	p.restoreFrom(filepath.Join(fixture, "empty"))
	p.queueAndFlush(letters()...) // whose OnLoss would fail
	if after := p.ids(); len(after) != 6 || slices.ContainsFunc(after, func(id inbox.MessageID) bool { return !slices.Contains(before, id) }) {
		t.Errorf("the inbox had %v, and has %v after a restore", before, after)
	}
}

func TestWhatWasNamedByItsReadersOutlastsThemAll(t *testing.T) {
	t.Parallel()
	p, _ := namedByReaders(t, "sealed.toml")
	letters := []lanternpost.Letter{letter("3", "three", "third"), letter("1", "one", "first"), letter("2", "two", "second")}
	letters[2].For = "bob"
	testkit.Must(0, p.open().Flush(testkit.Context(t)))
	p.cfg.NewReporters = true
	for range seal.MaxReporters + 2 { // which give up more keys than a conversation remembers
		p.invite(seal.Masthead{Reporters: seal.Cards{testkit.Must(seal.NewKey("alice")).Card(), testkit.Must(seal.NewKey("bob")).Card()}})
		p.open()
	}
	if p.queueAndFlush(letters...); len(p.held()) != 6 {
		t.Errorf("the inbox has %d parts", len(p.held()))
	}
}

// The seventh release refuses a field that it does not know, and looks only for a later version to say why.
func TestAChangedConversationOfTheSeventhReleaseShowsThatItIsNewer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sealed.toml", "unsealed.toml"} {
		p, _ := namedByReaders(t, name)
		hasVersion := func(number string) bool {
			return strings.HasPrefix(string(testkit.Must(os.ReadFile(p.cfg.Path))), "version = "+number+"\n")
		}
		if !hasVersion("7") {
			t.Fatalf("%s is not of that release", name)
		} else if p.queueAndFlush(letter("5", "five")); !hasVersion("8") {
			t.Errorf("%s passes for one that the seventh release can read", name)
		}
	}
}

func TestAnEarlierReleasesLetterForOneReporterIsNotTheOneForAll(t *testing.T) {
	t.Parallel()
	p, _ := namedByReaders(t, "private.toml")
	if p.queueAndFlush(letter("4", "four")); len(p.held()) != 2 {
		t.Errorf("the inbox has %d parts", len(p.held()))
	}
}

func TestAFileThatWasSavedUnderALaterKeyArrivesOnce(t *testing.T) {
	t.Parallel()
	p, _ := namedByReaders(t, "unsealed.toml")
	zeros := filepath.Join(t.TempDir(), "zeros")
	testkit.Must(0, os.WriteFile(zeros, make([]byte, 20<<20), 0o600))
	if p.queueAndFlush(lanternpost.Letter{Key: "k", Files: []lanternpost.Enclosure{{Path: zeros}}}); len(p.held()) > 0 {
		t.Error("a deleted file is back")
	}
}
