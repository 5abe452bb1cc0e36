package library_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// delayFirstConnection puts a path before the inbox that holds all of the first connection but its handshake, and calls full once
// that is size bytes. They arrive just before the connection with that number does.
func (p *post) delayFirstConnection(size int, full func(), until int32) {
	var connections atomic.Int32
	due, arrived := make(chan struct{}), make(chan struct{})
	p.cfg.Inbox = p.Key() + "@" + testkit.Serve(p.t, func(source *net.TCPConn) {
		in, number := testkit.Must(net.Dial("tcp", p.place)), connections.Add(1)
		defer in.Close()
		if number == until {
			close(due)
			<-arrived
		}
		var answered atomic.Bool
		go func() {
			_, _ = io.Copy(writerFunc(func(piece []byte) (int, error) { answered.Store(true); return source.Write(piece) }), in)
			source.Close()
		}()
		var held []byte
		_, _ = io.Copy(writerFunc(func(piece []byte) (int, error) {
			if number > 1 || !answered.Load() {
				return in.Write(piece)
			} else if held = append(held, piece...); len(held) >= size {
				full()
			}
			return len(piece), nil
		}), source)
		if number > 1 {
			return
		}
		defer close(arrived)
		select {
		case <-due:
			_, _ = in.Write(held[:size])
			testkit.Eventually(p.t, "the late texts", func() bool {
				texts, _ := p.ReadStream(p.t.Context(), p.id(), inbox.Ref{}, 0) // until they come, there is no stream
				return len(texts) >= 3
			})
		case <-p.t.Context().Done():
		}
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(piece []byte) (int, error) { return f(piece) }

func TestLettersBehindACancelledOneArriveOnceIfItArrivesLate(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	first, giveUp := context.WithCancel(testkit.Context(t))
	p.delayFirstConnection(50_000, giveUp, 2)
	talk := p.open()
	ids := queue(talk, "1", "2", "3", string(make([]byte, 100_000)))
	if talk.Flush(first) == nil {
		t.Fatal("they were not held")
	}
	testkit.Must(talk.Cancel(t.Context(), ids[0]))
	testkit.Must(talk.Cancel(t.Context(), ids[3]))
	queue(talk, "4")
	p.flushAndExpect(talk, "1 2 3 4")
}

// enclose returns a letter with one file, which is at a new path and has that name.
func enclose(t *testing.T, key, name string) lanternpost.Letter {
	file := testkit.Must(os.CreateTemp(t.TempDir(), ""))
	testkit.Must(file.WriteString("minutes"))
	testkit.Must(0, file.Close())
	return lanternpost.Letter{Key: cmp.Or(key, testkit.NewKey()), Files: []lanternpost.Enclosure{{Path: file.Name(), Name: name}}}
}

func TestSendKnowsAFileByTheNameThatTheServiceSees(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	talk, ctx := p.open(), testkit.Context(t)
	for _, name := range []string{"a/x", "a/x", "b/x"} {
		testkit.Must(0, talk.Send(ctx, enclose(t, "k", name), nil))
	}
	tip := enclose(t, "another", "ann")
	if err := talk.Send(ctx, tip, func() error { return errCrash }); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	for _, tip.Files[0].Name = range []string{"bob", "ann"} {
		testkit.Must(0, talk.Send(ctx, tip, nil))
	}
	p.flushAndExpect(talk, "a/x b/x ann bob")
}

func TestAStreamIsCarriedOnOnlyWithItsOwnInboxAndFile(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.open()
	p.cfg.From = storedState(p.stream)
	if _, err := p.client.OpenConversation(p.cfg); err == nil {
		t.Error("another conversation passed for the stream")
	}
	p.cfg.Path, p.cfg.Inbox = filepath.Join(p.home, "new.toml"), sharedNetwork(t).InboxAddress
	if _, err := p.client.OpenConversation(p.cfg); !errors.Is(err, lanternpost.ErrOtherInbox) {
		t.Errorf("with another inbox than the stream's: %v", err)
	}
}

func TestALetterArrivesOnceWhetherItIsSentOrQueued(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	talk, tip := p.open(), enclose(t, "k", "a/x")
	tip.Text = []byte("tip")
	testkit.Must(0, talk.Send(testkit.Context(t), tip, nil))
	testkit.Must(talk.Queue(tip))
	testkit.Must(talk.Queue(letter("other", "", "twin", "twin")))
	p.flushAndExpect(talk, "tip a/x twin twin")
}
