package library_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

// post is a desk whose source has a folder for a conversation.
type post struct {
	*desk
	home string
	cfg  lanternpost.ConversationConfig
}

func newPost(t *testing.T) *post {
	p := &post{desk: newDesk(t), home: filepath.Join(t.TempDir(), "home")}
	testkit.Must(0, os.Mkdir(p.home, 0o700))
	p.cfg = lanternpost.ConversationConfig{Path: filepath.Join(p.home, "conversation.toml"), Inbox: p.Key() + "@" + p.place, OnLoss: tellUser}
	return p
}

func (p *post) open() *lanternpost.Conversation {
	talk := testkit.Must(p.client.OpenConversation(p.cfg))
	p.t.Cleanup(func() { talk.Close() })
	return talk
}

func (p *post) id() (id inbox.StreamID) {
	testkit.Must(0, id.UnmarshalText([]byte(p.open().ID())))
	return id
}

func (p *post) held() (all []inbox.Message) {
	for id, after := p.id(), (inbox.Ref{}); ; after = all[len(all)-1].Ref {
		page := testkit.Must(p.ReadStream(p.t.Context(), id, after, 0))
		if all = append(all, page...); len(page) == 0 {
			return all
		}
	}
}

// names returns the texts and the names of the files that the inbox holds.
func (p *post) names() (names []string) {
	for _, m := range p.held() {
		if m.Attachment != nil {
			m.Body = []byte(m.Attachment.Name)
		}
		names = append(names, string(m.Body))
	}
	return names
}

func (p *post) flushAndExpect(talk *lanternpost.Conversation, want string) {
	p.t.Helper()
	if err := talk.Flush(testkit.Context(p.t)); err != nil || strings.Join(p.names(), " ") != want || p.copies() != nil {
		p.t.Fatalf("%v, and the inbox has %q, want %q; left: %q", err, p.names(), want, p.copies())
	}
}

// flushInVain tries while the inbox is down.
func (p *post) flushInVain(talk *lanternpost.Conversation) {
	testkit.Must(0, p.Close())
	brief, cancel := context.WithTimeout(p.t.Context(), 100*time.Millisecond)
	defer cancel()
	if talk.Flush(brief) == nil {
		p.t.Fatal("it was saved without an inbox")
	}
	p.start(p.dir)
}

func (p *post) copies() []string { return testkit.Must(filepath.Glob(p.home + "/.*.note")) }

func (p *post) expectNoTrace(word string) {
	for _, entry := range testkit.Must(os.ReadDir(p.home)) {
		if content, _ := os.ReadFile(filepath.Join(p.home, entry.Name())); strings.Contains(entry.Name()+string(content), word) {
			p.t.Errorf("%s shows %q", entry.Name(), word)
		}
	}
}

// letter draws a key if that is empty.
func letter(key, text string, files ...string) lanternpost.Letter {
	l := lanternpost.Letter{Key: cmp.Or(key, testkit.NewKey()), Text: []byte(text)}
	for _, name := range files {
		l.Files = append(l.Files, lanternpost.Enclosure{Name: name, Content: strings.NewReader(name[1:])})
	}
	return l
}

func queue(talk *lanternpost.Conversation, texts ...string) (ids []string) {
	for _, text := range texts {
		ids = append(ids, testkit.Must(talk.Queue(letter("", text))))
	}
	return ids
}

func TestAConversation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *post){
		"knows a letter again by its key and content":      testKnownLetters,
		"repeats a row of texts whose receipts were lost":  testRepeatedRow,
		"goes on when another text has taken their places": testTakenPlaces,
		"goes on without a letter that is cancelled":       testCancel,
		"keeps a letter's place through a reply":           testReplyBetween,
		"tells of a loss until OnLoss has had it":          testLossIsTold,
		"sends again a lost text that it still has":        testLostMidLetter,
		"tells a follower of another call's loss":          testFollowersLoss,
		"serves many goroutines":                           testManyGoroutines,
		"locks its outbox, and forgets everything":         testLockedOutbox,
		"names a copy that is damaged":                     testDamagedCopy,
		"refuses what it cannot send":                      testRefusals,
		"carries on a stream":                              testFromAStream,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newPost(t))
		})
	}
}

func testKnownLetters(t *testing.T, p *post) {
	talk := p.open()
	first := testkit.Must(talk.Queue(letter("k", "yes", "a", "\xff/")))
	for range 2 {
		if again := testkit.Must(talk.Queue(letter("k", "yes", "a", "\xff/"))); again != first {
			t.Errorf("%s became %s", first, again)
		}
		p.flushAndExpect(talk, "yes a \xff/")
	}
	for _, l := range []lanternpost.Letter{letter("k", "no"), letter("k", "", "bb"), letter("other", "no"), letter("", "no"), letter("", "no")} {
		testkit.Must(talk.Queue(l))
	}
	p.flushAndExpect(talk, "yes a \xff/ no bb no no no")
}

var errCrash = errors.New("crash")

// crashAtReceipt has letters saved, and leaves them in the outbox.
func (p *post) crashAtReceipt(texts ...string) {
	p.cfg.OnSaved = func(lanternpost.Saved) error { return errCrash }
	talk := p.open()
	if queue(talk, texts...); !errors.Is(talk.Flush(testkit.Context(p.t)), errCrash) {
		p.t.Fatal("OnSaved did not end the call")
	}
	p.cfg.OnSaved = nil
}

func testRepeatedRow(t *testing.T, p *post) {
	p.crashAtReceipt("1", "2", "3")
	var numbers []uint64
	p.cfg.OnSaved = func(saved lanternpost.Saved) error { numbers = append(numbers, saved.Message); return nil }
	talk := p.open()
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "4"), nil))
	queue(talk, "5")
	if p.flushAndExpect(talk, "1 2 3 4 5"); fmt.Sprint(numbers) != "[4 1 2 3 8]" {
		t.Errorf("the receipts are %v, though each repeat takes a place", numbers)
	}
}

func testTakenPlaces(t *testing.T, p *post) {
	talk := p.open()
	older := filepath.Join(t.TempDir(), "older")
	testkit.Must(0, os.WriteFile(older, testkit.Must(os.ReadFile(p.cfg.Path)), 0o600))
	other := testkit.Must(p.client.OpenConversation(lanternpost.ConversationConfig{Path: older, OnLoss: tellUser}))
	testkit.Must(0, other.Send(testkit.Context(t), letter("", "other"), nil))
	queue(talk, "1", "2", "3")
	p.flushInVain(talk)
	p.flushAndExpect(talk, "other 1 2 3")
}

func testCancel(t *testing.T, p *post) {
	right := p.cfg.Inbox
	p.cfg.Inbox = p.Key() + "@" + testkit.UnusedAddress() // so that no copy arrives late
	ids := queue(p.open(), "1", "2", "3", "4")
	p.flushInVain(p.open())
	p.cfg.Inbox = right
	talk := p.open()
	for i, id := range []string{ids[0], ids[2], ids[0], ""} {
		if testkit.Must(talk.Cancel(t.Context(), id)) != (i < 2) {
			t.Errorf("cancelling %d gave the wrong answer", i)
		}
	}
	if p.flushAndExpect(talk, "2 4"); p.held()[1].Number != 2 {
		t.Error("the stream has a gap")
	}
}

func testReplyBetween(t *testing.T, p *post) {
	p.crashAtReceipt("yes")
	testkit.Must(p.Reply(t.Context(), p.id(), []byte("Are you sure?"), ""))
	talk := p.open()
	if err := talk.Send(testkit.Context(t), letter("", "interrupted"), func() error { return errCrash }); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	testkit.Must(0, talk.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Wait: true}, func(lanternpost.Received) error { return nil }))
	p.flushAndExpect(talk, "yes interrupted")
}

func (p *post) restoreFrom(backup string) {
	testkit.Must(0, p.Close())
	p.start(backup)
}

func testLossIsTold(t *testing.T, p *post) {
	backup, talk := t.TempDir(), p.open()
	p.copyTo(backup)
	testkit.Must(talk.Queue(letter("k", "tip", "file")))
	p.flushAndExpect(talk, "tip file")
	before := p.held()
	p.restoreFrom(backup)
	queue(talk, "later")
	for range 2 {
		if err := talk.Flush(testkit.Context(t)); !errors.Is(err, lanternpost.ErrInboxLost) {
			t.Fatalf("OnLoss has failed, and Flush gave %v", err)
		}
	}
	told := ""
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error {
		told += fmt.Sprint(loss.Messages, loss.Files)
		_, err := talk.Queue(letter("k", "tip", "file"))
		return err
	}
	testkit.Must(0, p.open().Flush(testkit.Context(t)))
	p.flushAndExpect(talk, "later tip file")
	if after := p.held(); told != "[[1 1]] [[1 1]]" || after[1].ID != before[0].ID || after[2].ID != before[1].ID {
		t.Errorf("it was told %s, and %v became %v", told, before, after)
	}
}

// Another call passes the loss, between a text's receipt and the end of its letter.
func testLostMidLetter(t *testing.T, p *post) {
	backup, losses := t.TempDir(), 0
	p.copyTo(backup)
	p.cfg.OnLoss = func(*lanternpost.Loss) error { losses++; return nil }
	reader := p.open()
	lose := sync.OnceValue(func() error {
		p.restoreFrom(backup)
		return reader.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, nil)
	})
	p.cfg.OnSaved = func(lanternpost.Saved) error { return lose() }
	talk := p.open()
	testkit.Must(talk.Queue(letter("k", "tip")))
	if p.flushAndExpect(talk, "tip"); losses != 0 {
		t.Errorf("%d losses were told", losses)
	}
}

func testFollowersLoss(t *testing.T, p *post) {
	p.client = newClient(t, func(cfg *lanternpost.Config) { cfg.KeepAlive = time.Second })
	backup, talk := t.TempDir(), p.open()
	queue(talk, "one")
	p.flushAndExpect(talk, "one")
	err := talk.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Follow: true, OnWait: func() {
		p.copyTo(backup)
		queue(talk, "two")
		p.flushAndExpect(talk, "one two")
		p.restoreFrom(backup)
	}}, nil)
	if loss, told := errors.AsType[*lanternpost.Loss](err); !told || fmt.Sprint(loss.Messages) != "[[2 2]]" {
		t.Error(err)
	}
}

func testManyGoroutines(t *testing.T, p *post) {
	const writers, each = 6, 8
	talk, ctx := p.open(), testkit.Context(t)
	queue(talk, "hello")
	p.flushAndExpect(talk, "hello")
	var running sync.WaitGroup
	for writer := range writers {
		running.Go(func() {
			for i := range each {
				name := fmt.Sprint(writer, "-", i)
				testkit.Must(talk.Queue([]lanternpost.Letter{letter("", name), letter(name, name), letter("", "", name)}[i%3]))
				if err := talk.Flush(ctx); err != nil || !slices.Contains(p.names(), name) {
					t.Errorf("%s is not saved: %v", name, err)
				}
				testkit.Must(p.Reply(ctx, p.id(), []byte(name), ""))
			}
		})
	}
	var replies, posted []string
	err := p.open().Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Follow: true}, func(reply lanternpost.Received) error {
		if replies = append(replies, reply.ID); reply.Seen || len(replies) == writers*each {
			return errCrash
		}
		return nil
	})
	running.Wait()
	for _, reply := range testkit.Must(p.Replies(ctx, p.id(), 0, 0)) {
		posted = append(posted, reply.ID.String())
	}
	names := p.names()[1:]
	slices.SortStableFunc(names, func(a, b string) int { return int(a[0]) - int(b[0]) })
	if !slices.Equal(replies, posted) || len(names) != writers*each || !slices.IsSorted(names) {
		t.Errorf("the replies %q came as %q before %v, and the inbox has %q", posted, replies, err, names)
	}
}

func testLockedOutbox(t *testing.T, p *post) {
	talk := p.open()
	testkit.Must(talk.Queue(letter("offshore key", "offshore firm", "offshore.pdf")))
	testkit.Must(0, talk.SetPassphrase("five random words go here"))
	p.expectNoTrace("offshore")
	p.expectNoTrace("AGE-SECRET-KEY")
	if _, err := p.client.OpenConversation(p.cfg); !errors.Is(err, lanternpost.ErrWrongPassphrase) {
		t.Errorf("without the passphrase: %v", err)
	}
	p.cfg.Passphrase = func(bool) (string, error) { return "five random words go here", nil }
	other := p.open()
	if waiting := testkit.Must(other.Outbox()); string(waiting[0].Text) != "offshore firm" || waiting[0].Files[0] != (lanternpost.File{Name: "offshore.pdf", Size: 11}) {
		t.Errorf("the outbox has %v", waiting)
	}
	testkit.Must(0, talk.Forget())
	if _, err := other.Queue(letter("", "late")); !errors.Is(err, lanternpost.ErrConversationGone) || len(testkit.Must(os.ReadDir(p.home))) > 0 {
		t.Errorf("%v, and %v is left", err, testkit.Must(os.ReadDir(p.home)))
	}
}

func testDamagedCopy(t *testing.T, p *post) {
	talk := p.open()
	for _, damage := range []func(path string) error{os.Remove, func(path string) error {
		content := testkit.Must(os.ReadFile(path))
		content[len(content)/2]++
		return os.WriteFile(path, content, 0o600)
	}} {
		testkit.Must(talk.Queue(lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{{Content: bytes.NewReader(make([]byte, 500_000))}}}))
		testkit.Must(0, damage(p.copies()[0]))
		if err := talk.Flush(testkit.Context(t)); !errors.Is(err, lanternpost.ErrUnreadable) {
			t.Fatal(err)
		}
		testkit.Must(talk.Cancel(t.Context(), testkit.Must(talk.Outbox())[0].ID))
	}
	queue(talk, "next")
	p.flushAndExpect(talk, "next")
	p.expectNoTrace("AGE-SECRET-KEY")
}

func testRefusals(t *testing.T, p *post) {
	if _, err := p.client.OpenConversation(lanternpost.ConversationConfig{Path: p.cfg.Path, OnLoss: tellUser}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("without a file or an inbox: %v", err)
	}
	talk := p.open()
	for i, l := range []lanternpost.Letter{
		{Key: "k"}, {Text: []byte("no key")}, {Key: "k", Text: make([]byte, lanternpost.MaxMessageSize+1)}, letter("", "", strings.Repeat("n", 256)), letter("", "", slices.Repeat([]string{"a"}, conversation.MaxFiles+1)...),
		{Key: "k", Files: []lanternpost.Enclosure{{}}}, {Key: "k", Files: []lanternpost.Enclosure{{Path: p.home}}}, {Key: "k", Files: []lanternpost.Enclosure{{Content: iotest.ErrReader(errCrash)}}},
	} {
		if _, err := talk.Queue(l); err == nil || talk.Send(t.Context(), l, nil) == nil || p.copies() != nil || len(testkit.Must(talk.Outbox())) > 0 {
			t.Errorf("letter %d: %v, and %q is left", i, err, p.copies())
		}
	}
	options := lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Follow: true, OnWait: func() { talk.Close() }}
	if err := talk.Receive(testkit.Context(t), options, nil); !errors.Is(err, lanternpost.ErrStreamClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func testFromAStream(t *testing.T, p *post) {
	p.send("", "before")
	testkit.Must(p.Reply(t.Context(), streamID(p.stream), []byte("old"), ""))
	testkit.Must(p.stream.Receive(testkit.Context(t)))
	testkit.Must(p.Reply(t.Context(), streamID(p.stream), []byte("new"), ""))
	p.cfg.From = storedState(p.stream)
	talk, got := p.open(), ""
	queue(talk, "after")
	p.flushAndExpect(talk, "before after")
	testkit.Must(0, talk.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, All: true}, func(reply lanternpost.Received) error {
		got += fmt.Sprintf("%s %t;", reply.Body, reply.Seen)
		return nil
	}))
	if got != "old true;new false;" {
		t.Errorf("the replies are %s", got)
	}
}

// Each stream stands for a command. All have connected before any stores its file, so none has shown another's mark.
func TestMoreCommandsThanAStateHasMarksTellOfNoLoss(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	testkit.Must(0, p.open().Send(t.Context(), letter("", "one"), nil))
	var commands []func() error
	for range message.MaxMarks + 2 {
		stream, store, err := rig.Connect(t.Context(), p.open())
		testkit.Must(0, err)
		commands = append(commands, func() error {
			return errors.Join(stream.Attach(t.Context(), message.Attachment{Name: "page", Content: strings.NewReader("x"), Size: 1}), store())
		})
	}
	for _, finish := range commands {
		testkit.Must(0, finish())
	}
	if err := p.open().Receive(t.Context(), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, nil); err != nil {
		t.Error(err)
	}
}
