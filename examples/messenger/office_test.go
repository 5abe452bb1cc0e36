package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/conversation"
	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lab/resume"
	"lanternpost/lanterntest"
)

// office is an inbox with two users, whose service forwards only when it is told to.
type office struct {
	*testing.T
	network  *lanterntest.Network
	dir      string
	cfg      inbox.Config
	remote   *inbox.Remote
	ann, bob person
	stop     func()
}

// newOffice has room for one of writeFile's files in each direction of a stream.
func newOffice(t *testing.T) *office {
	o := &office{T: t, network: lanterntest.New(t), dir: t.TempDir()}
	address := testkit.Must(inbox.Init(o.dir, inbox.InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()}))
	o.cfg = testkit.Must(inbox.LoadConfig(filepath.Join(o.dir, inbox.ConfigFile)))
	o.cfg.Quota = 500_000
	o.start()
	t.Cleanup(func() { o.remote.Close() })
	o.ann, o.bob = join(t, o.network.NetworkFile, address), join(t, o.network.NetworkFile, address)
	return o
}

func (o *office) start() {
	o.stop = testkit.Daemon(o.T, func(ctx context.Context) error { return inbox.Run(ctx, o.cfg) })
	testkit.Eventually(o, "the inbox", func() bool {
		var err error
		if o.remote, err = inbox.Connect(o.cfg); err == nil {
			err = inboxtest.GoOn(o.Context(), o.remote)
		}
		return err == nil
	})
}

func (o *office) forwardAll() {
	page := testkit.Must(o.remote.Next(o.Context(), consumer, inbox.Step{}))
	done := testkit.Must(forward(o.Context(), o.remote, page, false))
	testkit.Must(0, remove(o.Context(), o.remote, page[:done]))
}

func TestALetterThatFitsFollowsAFileThatDoesNot(t *testing.T) {
	o := newOffice(t)
	testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, "first"))
	o.forwardAll()
	testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, "second"))
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "Hello, Bob."}))
	o.forwardAll()
	if replies := testkit.Must(o.remote.Replies(t.Context(), o.streamOf(o.bob), 0, 0)); len(replies) != 2 {
		t.Fatalf("Bob has %d letters waiting", len(replies))
	}
	o.bob.expect(o.ann.address+" Hello, Bob.", o.ann.address+" first") // a text waits for no file
	o.ann.expect("service not delivered: " + inbox.ErrQuota.Error())
}

func (o *office) streamOf(p person) (id inbox.StreamID) {
	testkit.Must(0, id.UnmarshalText([]byte(p.address)))
	return id
}

// backUp returns what puts the inbox's store back as it is now.
func (o *office) backUp() (restore func()) {
	store, backup := filepath.Join(o.dir, "store"), o.TempDir()
	o.stop()
	testkit.Must(0, os.CopyFS(backup, os.DirFS(store)))
	o.start()
	return func() {
		o.stop()
		testkit.Must(0, errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(backup))))
		o.start()
	}
}

// expectFile returns the path of the only letter's file.
func (p person) expectFile(want string, content []byte) string {
	p.Helper()
	path := p.expect(want)[0].File
	if got, err := os.ReadFile(path); !bytes.Equal(got, content) {
		p.Errorf("the path that was shown holds %d bytes: %v", len(got), err)
	}
	return path
}

func TestAFileThatComesAgainIsShownOnceAndWhole(t *testing.T) {
	o := newOffice(t)
	photo := testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, "photo"))
	restore := o.backUp()
	talk := filepath.Join(o.bob.dir, "conversation.toml")
	unread := testkit.Must(os.ReadFile(talk))
	files := filepath.Join(o.bob.dir, "files")
	o.forwardAll()
	// A folder in its place stops the download.
	reply := testkit.Must(o.remote.Replies(t.Context(), o.streamOf(o.bob), 0, 1))[0]
	shown := filepath.Join(files, inert.FileName(folder.Prefix(message.Hash(reply.ID)), reply.Attachment.Name))
	testkit.Must(0, os.MkdirAll(shown, 0o700))
	if bob := (&user{dir: o.bob.dir}); bob.act(testkit.Context(t), "") == nil || bob.Received != nil {
		t.Fatal("the download was not stopped, or its letter was shown")
	}
	testkit.Must(0, os.Remove(shown))
	for round := range 3 {
		if round == 2 { // only user.json knows that he has had it
			testkit.Must(0, os.WriteFile(talk, unread, 0o600))
		}
		restore()
		o.forwardAll()
		o.bob.expectFile(o.ann.address+" photo", photo)
	}
}

func TestWhatAnEarlierReleaseLeftIsFinished(t *testing.T) {
	for _, restored := range []bool{false, true} {
		o := newOffice(t)
		photo := testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, "photo"))
		restore := o.backUp()
		o.forwardAll()
		path, shown := filepath.Join(o.bob.dir, "conversation.toml"), filepath.Join(o.bob.dir, "file-1")
		stream := testkit.Must(resume.Stream(o.network.NewClient(t), testkit.Must(conversation.Open(path, nil)).State))
		reply, former := testkit.Must(stream.Receive(testkit.Context(t))), &user{dir: o.bob.dir}
		testkit.Must(0, former.take(lanternpost.Received{ID: reply.ID, File: reply.File, Path: shown}))
		former.State = resume.State(stream).Text() // and the file is yet to be downloaded
		former.Outbox = []letter{{Peer: o.ann.address, Text: "thanks", Key: "1", Keyed: true}, {Peer: o.ann.address, File: filepath.Join(o.ann.dir, "photo"), Key: "2", Keyed: true}}
		if testkit.Must(0, stream.Close()); restored {
			restore()
			o.forwardAll()
		}
		for range 2 { // as after a crash
			testkit.Must(0, errors.Join(lanternpost.EraseConversation(path), former.store()))
			former.Received[0].File = o.bob.expectFile(o.ann.address+" photo", photo)
		}
		o.forwardAll()
		o.ann.expect(o.bob.address+" thanks", o.bob.address+" photo")
	}
}

func TestAReplyThatTookALostOnesNumberIsFreed(t *testing.T) {
	o, backup := newOffice(t), t.TempDir()
	bob, store := o.streamOf(o.bob), filepath.Join(o.dir, "store")
	o.stop()
	testkit.Must(0, os.CopyFS(backup, os.DirFS(store)))
	o.start()
	testkit.Must(o.remote.Reply(t.Context(), bob, []byte("lost"), "lost"))
	o.stop()
	testkit.Must(0, os.RemoveAll(store))
	testkit.Must(0, os.CopyFS(store, os.DirFS(backup)))
	o.start()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "Hello, Bob."}))
	testkit.Must(forward(t.Context(), o.remote, testkit.Must(o.remote.Next(t.Context(), consumer, inbox.Step{})), false))
	o.bob.expect(o.ann.address + " Hello, Bob.")
	testkit.Eventually(t, "the reply to be freed", func() bool {
		return testkit.Must(o.remote.Replies(t.Context(), bob, 0, 1))[0].Withdrawn
	})
}

// A restore takes the letters that the service has set aside.
func TestLettersThatAreSetAsideOutlastARestore(t *testing.T) {
	o, backup := newOffice(t), t.TempDir()
	store := filepath.Join(o.dir, "store")
	o.stop()
	testkit.Must(0, os.CopyFS(backup, os.DirFS(store)))
	o.start()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "one"}))
	testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, "lost"))
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "two"}))
	testkit.Must(0, overflow{o.remote, filepath.Join(o.dir, "overflow.json")}.add(t.Context(), nil))
	o.stop()
	testkit.Must(0, os.RemoveAll(store))
	testkit.Must(0, os.CopyFS(store, os.DirFS(backup)))
	o.start()
	testkit.Daemon(t, func(ctx context.Context) error { return serve(ctx, o.dir) })
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "three"}))
	o.bob.expect(o.ann.address+" one", o.ann.address+" two", o.ann.address+" three")
}

func TestAUserGoesOnFromAnOldCopyOfTheirFile(t *testing.T) {
	o := newOffice(t)
	restore := o.ann.backUp()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "one"}))
	restore()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "two"}))
	o.forwardAll()
	o.bob.expect(o.ann.address+" one", o.ann.address+" two")
}

func TestAnEqualLetterFromAnOldCopyOfTheFileIsNew(t *testing.T) {
	o := newOffice(t)
	restore := o.ann.backUp()
	for range 2 {
		restore()
		testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "yes"}))
	}
	o.forwardAll()
	o.bob.expect(o.ann.address+" yes", o.ann.address+" yes")
}

func TestALetterThatWasLeftWithoutAKeyIsStillARepeat(t *testing.T) {
	o := newOffice(t)
	path := filepath.Join(o.ann.dir, "conversation.toml")
	former := &user{dir: o.ann.dir, State: testkit.Must(conversation.Open(path, nil)).State.Text(), Outbox: []letter{{Peer: o.bob.address, Text: "yes"}}}
	for range 2 {
		testkit.Must(0, lanternpost.EraseConversation(path))
		testkit.Must(0, former.store())
		u := &user{dir: o.ann.dir}
		if err := u.act(testkit.Context(t), ""); err != nil || u.Address != o.ann.address || u.State != "" {
			t.Fatalf("Ann is now %s: %v", u.Address, err)
		}
	}
	if page := testkit.Must(o.remote.Next(t.Context(), consumer, inbox.Step{})); len(page) != 1 || string(page[0].Body) != o.bob.address+" yes" {
		t.Errorf("the inbox has %v", page)
	}
}

func TestAReplyThatIsGoneIsNoEmptyLetter(t *testing.T) {
	o := newOffice(t)
	restore := o.bob.backUp()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "one"}))
	o.forwardAll()
	o.bob.expect(o.ann.address + " one")
	restore()
	testkit.Must(0, o.ann.write(testkit.Patience, letter{Peer: o.bob.address, Text: "two"}))
	o.forwardAll()
	o.bob.expect(o.ann.address + " two")
}

func TestAFileThatTakesALostOnesNumberGetsAPathOfItsOwn(t *testing.T) {
	o, backup := newOffice(t), t.TempDir()
	store := filepath.Join(o.dir, "store")
	restore := o.bob.backUp()
	o.stop()
	testkit.Must(0, os.CopyFS(backup, os.DirFS(store)))
	sent := map[string][]byte{}
	for _, name := range []string{"one", "two"} {
		testkit.Must(0, os.RemoveAll(store))
		testkit.Must(0, os.CopyFS(store, os.DirFS(backup)))
		restore()
		o.start()
		content := testkit.Must(o.ann.writeFile(testkit.Patience, o.bob, name))
		o.forwardAll()
		sent[o.bob.expect(o.ann.address + " " + name)[0].File] = content
		o.stop()
	}
	for path, content := range sent {
		if len(sent) != 2 || !bytes.Equal(testkit.Must(os.ReadFile(path)), content) {
			t.Errorf("of %d paths, %s does not hold what was sent", len(sent), path)
		}
	}
}
