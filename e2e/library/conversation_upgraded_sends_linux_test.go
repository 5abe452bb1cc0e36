package library_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

// leftUnfinished starts an inbox on a store that testdata/sends/make.sh has had a release leave. It returns the fixture's folder.
func leftUnfinished(t *testing.T, release, store string) (_ *post, fixture string) {
	archive := testkit.Must(zip.OpenReader("testdata/sends/" + release + ".zip"))
	defer archive.Close()
	p, fixture := newPost(t), t.TempDir()
	testkit.Must(0, os.CopyFS(fixture, archive))
	testkit.Must(0, filepath.WalkDir(fixture, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	p.restoreFrom(filepath.Join(fixture, store))
	p.home, p.cfg.Inbox, p.cfg.Moved = filepath.Join(fixture, "conversations"), p.Key()+"@"+p.place, true
	return p, fixture
}

// sendAtATerminal answers the question with yes, and reports whether it came.
func (p *post) sendAtATerminal(tip lanternpost.Letter) (asked bool) {
	talk, request := p.open(), conversation.KeyRequest{Text: tip.Text, IsRepeat: func() (bool, error) { asked = true; return true, nil }}
	key := testkit.Must(rig.DrawKey(testkit.Context(p.t), talk, request))
	defer key.Release()
	tip.Key = key.Key
	for range 2 { // the first is killed just before it erases its key
		testkit.Must(0, talk.Send(testkit.Context(p.t), tip, nil))
	}
	testkit.Must(0, key.Erase())
	return asked
}

func TestWhatEachReleaseLeftUnfinishedArrivesOnce(t *testing.T) {
	t.Parallel()
	long := testkit.Must(os.ReadFile("testdata/sends/large"))
	files := []lanternpost.Enclosure{{Path: "/proc/self/cwd/testdata/sends/small"}, {Path: "/proc/self/cwd/testdata/sends/large"}}
	for _, release := range releases {
		for _, how := range []string{"held by a script", "held at a terminal", "arrived by a script", "arrived at a terminal"} {
			t.Run(release+" "+how, func(t *testing.T) {
				t.Parallel()
				store, _, _ := strings.Cut(how, " ")
				p, fixture := leftUnfinished(t, release, store)
				for _, path := range testkit.Must(filepath.Glob(p.home + "/[^.]*.toml")) {
					name, sealed := strings.CutPrefix(strings.TrimSuffix(filepath.Base(path), ".toml"), "sealed-")
					p.cfg.Path = path
					tip, want := lanternpost.Letter{Key: "key", Text: []byte("tip"), Files: files}, []string{"hello", "tip", "small", "large"}
					unrecorded := name == "text" && release == releases[0]
					if name == "text" {
						tip, want = lanternpost.Letter{Key: "key", Text: long}, []string{"hello", string(long)}
					}
					switch {
					case strings.HasSuffix(name, "outbox"):
						want = append(want, "next")
						if testkit.Must(0, p.open().Flush(testkit.Context(t))); name == "keyed-outbox" {
							testkit.Must(p.open().Queue(tip))
							testkit.Must(0, p.open().Flush(testkit.Context(t)))
						}
					case name != "keyed" && strings.HasSuffix(how, "terminal"):
						if asked := p.sendAtATerminal(tip); asked == (unrecorded && store == "held") {
							t.Errorf("%s: it asked: %v", path, asked)
						}
					default:
						if unrecorded && store == "arrived" {
							testkit.Must(0, p.open().Send(testkit.Context(t), letter("other", "other"), nil))
							want, tip.Key = append(want, "other"), p.stoppedFor(tip)
						}
						for range 2 {
							testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
						}
					}
					if !sealed && !slices.Equal(p.names(), want) || len(p.held()) != len(want) {
						t.Errorf("%s: the inbox has %.20q", path, p.names())
					} else if sealed {
						if len(want) > 3 {
							want[2], want[3] = "small 6", "large 20800"
						}
						p.expectTips(testkit.Must(reporter.LoadKey(fixture, nil)), want...)
					}
				}
				if left := p.copies(); left != nil {
					t.Errorf("%q are left", left)
				}
			})
		}
	}
}

// stoppedFor demands that every try of a letter is stopped, and returns the key that the error names.
func (p *post) stoppedFor(tip lanternpost.Letter) (key string) {
	p.t.Helper()
	for range 2 {
		err := p.open().Send(testkit.Context(p.t), tip, nil)
		if !errors.Is(err, lanternpost.ErrEarlierSend) {
			p.t.Fatalf("the repeat gets %v", err)
		} else if named := regexp.MustCompile(`use the key (\w+)`).FindStringSubmatch(err.Error()); named != nil {
			key = named[1]
		}
	}
	return key
}

func TestAScriptRepeatsNoEarlierSendWithoutItsCallersWord(t *testing.T) {
	t.Parallel()
	filesIn := func(dir string) []lanternpost.Enclosure {
		return []lanternpost.Enclosure{{Path: dir + "/testdata/sends/small"}, {Path: dir + "/testdata/sends/large"}}
	}
	for _, release := range releases {
		for _, how := range []string{"after a reply", "from another folder", "as a new letter"} {
			t.Run(release+" "+how, func(t *testing.T) {
				t.Parallel()
				p, _ := leftUnfinished(t, release, "arrived")
				p.cfg.Path = filepath.Join(p.home, "files.toml")
				tip, want := lanternpost.Letter{Key: "key", Text: []byte("tip"), Files: filesIn(testkit.Must(os.Getwd()))}, []string{"hello", "tip", "small", "large"}
				if how == "after a reply" {
					tip.Files = filesIn("/proc/self/cwd")
					testkit.Must(p.Reply(t.Context(), p.id(), []byte("again?"), ""))
					p.expectReplies(lanternpost.ReceiveOptions{}, ": again?")
				}
				if tip.Key, tip.Files = p.stoppedFor(tip), filesIn("/proc/self/cwd"); how == "as a new letter" {
					tip.Key, want = "another", append(want, want[1:]...)
				}
				for range 2 {
					testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
				}
				if !slices.Equal(p.names(), want) {
					t.Errorf("the inbox has %q", p.names())
				}
			})
		}
	}
}

func TestAnEarlierTextWhosePlaceIsForgottenLeavesOnlyUnderANewKey(t *testing.T) {
	t.Parallel()
	p, _ := leftUnfinished(t, releases[5], "held")
	p.cfg.Path = filepath.Join(p.home, "text.toml")
	tip, ctx := lanternpost.Letter{Key: "key", Text: testkit.Must(os.ReadFile("testdata/sends/large"))}, testkit.Context(t)
	const later = 1100
	stream, advance, err := rig.Connect(ctx, p.open())
	testkit.Must(0, err)
	for i := range later {
		testkit.Must(stream.SendKeyed(ctx, fmt.Sprint(i), []byte("later")))
	}
	testkit.Must(0, errors.Join(stream.Flush(ctx), advance(), stream.Close()))
	p.stoppedFor(tip)
	var saved lanternpost.Saved
	tip.Key, p.cfg.OnSaved = "another", func(receipt lanternpost.Saved) error { saved = receipt; return nil }
	if testkit.Must(0, p.open().Send(ctx, tip, nil)); saved.Message != 1+later+1 {
		t.Errorf("it is message %d", saved.Message)
	}
}

func TestOnlyTheInboxCallsAnEarlierReleasesLetterSavedAgain(t *testing.T) {
	t.Parallel()
	p, _ := leftUnfinished(t, "81d37841", "held")
	p.cfg.Path = filepath.Join(p.home, "keyed-outbox.toml")
	restore := p.restorer()
	talk := p.open()
	testkit.Must(0, talk.Flush(testkit.Context(t)))
	restore()
	testkit.Must(talk.Queue(letter("key", "next")))
	testkit.Must(0, talk.Flush(testkit.Context(t)))
	if held := p.names(); !slices.Equal(held, []string{"hello", "tip", "next"}) {
		t.Errorf("it is called saved, and the inbox has %q", held)
	}
}

func TestASourceHearsOfWhatALaterBackupBringsBack(t *testing.T) {
	t.Parallel()
	for name, sentAgain := range map[string]bool{"before it is sent again": false, "in place of its copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, ctx, notices := newPost(t), testkit.Context(t), ""
			p.cfg.OnNotice = func(notice string) { notices += notice }
			testkit.Must(0, p.open().Send(ctx, letter("first", "hello"), nil))
			without, withoutAgain := p.restorer(), p.restorer()
			tip := p.onDisk("tip", 1)
			testkit.Must(0, p.open().Send(ctx, tip, nil))
			with := p.restorer()
			without()
			lost := p.nextLoss()
			if sentAgain {
				p.sendAtATerminal(tip)
			}
			with()
			if _, err := rig.DrawKey(ctx, p.open(), conversation.KeyRequest{Text: tip.Text}); !errors.Is(err, conversation.ErrReturned) {
				t.Errorf("a send at a terminal goes on with %v", err)
			}
			if p.nextLoss(); strings.Count(notices, "got back") != 1 || !strings.Contains(notices, "message 2, and file 1.") {
				t.Errorf("it has said %q", notices)
			}
			withoutAgain()
			if again := p.nextLoss(); again.Error() != lost.Error() {
				t.Errorf("it was first told %q, and then %q", lost.Error(), again.Error())
			}
		})
	}
}
