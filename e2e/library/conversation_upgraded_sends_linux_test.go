package library_test

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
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
						if unrecorded && store == "arrived" { // the key says that it is new, and nothing says otherwise
							want = append(want, string(long))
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
						p.expectTips(testkit.Must(reporter.LoadKey(fixture)), want...)
					}
				}
				if left := p.copies(); left != nil {
					t.Errorf("%q are left", left)
				}
			})
		}
	}
}
