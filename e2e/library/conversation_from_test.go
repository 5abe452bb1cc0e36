package library_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// The app has sent some of its outbox since it stored the state, and crashes once more before it can erase either.
func TestWhatAStoredStreamLeftUnsentArrivesOnce(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "scan")
	testkit.Must(0, os.WriteFile(path, []byte("scan"), 0o600))
	unsent := []lanternpost.Unsent{
		{Text: []byte("yes")}, {Key: "key", Text: []byte("keyed")}, {Key: "upload", File: &lanternpost.Enclosure{Path: path}}, {Text: []byte("yes")}, {},
	}
	for arrived := range len(unsent) + 1 {
		t.Run(fmt.Sprint(arrived), func(t *testing.T) {
			t.Parallel()
			p, ctx := newPost(t), testkit.Context(t)
			p.send("", "before")
			p.cfg.From, p.cfg.Unsent = storedState(p.stream), unsent
			for _, earlier := range unsent[:arrived] {
				if earlier.File != nil {
					testkit.Must(p.stream.AttachFile(ctx, path, lanternpost.Attachment{Name: "scan", ResumeKey: earlier.Key}))
				} else {
					p.send(earlier.Key, string(earlier.Text))
				}
			}
			for range 2 {
				talk := p.open()
				testkit.Must(0, errors.Join(talk.Flush(ctx), talk.Close()))
				if got := p.texts(); got != "before,yes,keyed,yes," || len(p.messages()) != 1+len(unsent) {
					t.Fatalf("the inbox has %d, with the texts %s", len(p.messages()), got)
				}
			}
		})
	}
}

func TestAStoredStreamFollowsAnInboxThatHasMoved(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.send("", "before")
	p.cfg.From, p.cfg.Unsent = storedState(p.stream), []lanternpost.Unsent{{Text: []byte("after")}}
	p.place = testkit.ServerAddress()
	p.goBackTo(p.dir)
	p.cfg.Inbox, p.cfg.Moved = p.Key()+"@"+p.place, true
	if err := p.open().Flush(testkit.Context(t)); err != nil || p.texts() != "before,after" {
		t.Errorf("the inbox has %s, after %v", p.texts(), err)
	}
}

func TestAStoredStreamsKeyedMessageIsKnownInAnyPlace(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.send("key", "tip")
	p.cfg.From, p.cfg.Unsent = storedState(p.stream), []lanternpost.Unsent{{Key: "key", Text: []byte("tip")}}
	if err := p.open().Flush(testkit.Context(t)); err != nil || p.texts() != "tip" {
		t.Errorf("the inbox has %s, after %v", p.texts(), err)
	}
}
