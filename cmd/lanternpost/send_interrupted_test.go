package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// tips is a source's folder, and an inbox behind a gate that can stall files.
type tips struct {
	newsroom
	inbox   *inbox.Inbox
	address string
	reader  string // its consumer
	stall   atomic.Bool
	stalled chan struct{}
}

func newTips(t *testing.T, network *lanterntest.Network) *tips {
	p := &tips{newsroom: newsroom{t, t.TempDir(), network.NetworkFile}, inbox: network.Inbox}
	p.reader = rand.Text()
	p.check(p.inbox.Skip(t.Context(), p.reader))
	t.Cleanup(func() { _ = p.inbox.DropConsumer(context.Background(), p.reader) })
	p.gate(network.InboxAddress)
	return p
}

func (p *tips) gate(address string) {
	key, behind, _ := strings.Cut(address, "@")
	p.stalled = make(chan struct{}, 100)
	p.address = key + "@" + testkit.Serve(p.T, func(exit *net.TCPConn) {
		if conn, err := net.Dial("tcp", behind); err == nil {
			go p.pass(exit, conn)
			p.pass(conn, exit)
		}
	})
}

func (p *tips) pass(to, from net.Conn) {
	const stallAfter = 200_000
	defer to.Close()
	if _, err := io.CopyN(to, from, stallAfter); err == nil && p.stall.Load() {
		p.stalled <- struct{}{}
		_, _ = io.Copy(io.Discard, from)
	}
	_, _ = io.Copy(to, from)
}

func (p *tips) write(name string, content []byte) {
	p.check(os.WriteFile(filepath.Join(p.dir, name), content, 0o600))
}

// startStalled starts a command, and returns once it is stuck in a file.
func (p *tips) startStalled(args ...string) (kill func()) {
	p.stall.Store(true)
	defer p.stall.Store(false)
	kill = p.start(args...)
	select {
	case <-p.stalled:
	case <-testkit.Context(p).Done():
		p.Fatalf("%q moved no file", args)
	}
	return kill
}

// next returns what the inbox has had since the last call.
func (p *tips) next() (all []inbox.Message) {
	for step := (inbox.Step{}); ; {
		page := testkit.Must(p.inbox.Next(p.Context(), p.reader, step))
		if len(page) == 0 {
			return all
		}
		all, step.Ack = append(all, page...), nil
		for _, m := range page {
			step.Ack = append(step.Ack, m.Ref)
		}
	}
}

// arrived returns the texts and file names that the inbox has had since the last call.
func (p *tips) arrived() (contents []string, streams []inbox.StreamID) { return contentsOf(p.next()) }

func contentsOf(messages []inbox.Message) (contents []string, streams []inbox.StreamID) {
	for _, m := range messages {
		if m.Attachment != nil {
			m.Body = []byte(m.Attachment.Name)
		}
		contents, streams = append(contents, string(m.Body)), append(streams, m.Stream)
	}
	return contents, slices.Compact(streams)
}

// withdraw deletes a stream's reply by its number.
func (p *tips) withdraw(stream inbox.StreamID, number uint64) {
	p.check(p.inbox.Withdraw(p.Context(), stream, testkit.Must(p.inbox.Replies(p.Context(), stream, number-1, 1))[0].Ref))
}

func (p *tips) expect(want ...string) inbox.StreamID {
	p.Helper()
	got, streams := p.arrived()
	if !slices.Equal(got, want) || len(streams) != 1 {
		p.Fatalf("the inbox has %q in %d streams, want %q in one", got, len(streams), want)
	}
	return streams[0]
}

func TestSource(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, test := range map[string]func(*tips){
		"a repeat delivers nothing twice":       testRepeat,
		"commands at once share one stream":     testAtOnce,
		"a file's name is no message":           testFileAsText,
		"a reply that was not shown is kept":    testUnshownReply,
		"a file comes down only when asked for": testFileDown,
		"no text or file name is left":          testNoTextLeft,
		"a locked file needs its passphrase":    testLock,
		"forget leaves nothing":                 testForget,
		"a network has one folder":              testOneStateDir,
		"a linked conversation stays one file":  testLinkedConversation,
	} {
		t.Run(name, func(t *testing.T) { test(newTips(t, network)) })
	}
}

func testRepeat(p *tips) {
	p.write("small", []byte("x"))
	p.write("big", testkit.Random(1<<20))
	first := []string{"send", "--key", "k", "--to", p.address, "A", "--file", "small", "--file", "big"}
	kill := p.startStalled(first...)
	p.run("Saved", "send", "B") // it does not wait for the upload
	kill()
	p.run("Saved", "send", "C")
	p.run("already had.*Saved: your message.*Saved: small.*Saved: big", first...)
	p.expect("A", "small", "B", "C", "big")
	p.run("Saved", first...)
	first[2] = "another key"
	p.run("Saved", first...)
	p.expect("A", "small", "big")
}

func testAtOnce(p *tips) {
	var want []string
	var commands sync.WaitGroup
	for i := range 8 {
		want = append(want, fmt.Sprint("text ", i/2))
		command := p.command("send", "--to", p.address, want[i])
		commands.Go(func() {
			if output, err := command.CombinedOutput(); err != nil {
				p.Errorf("%v: %s", err, output)
			}
		})
	}
	commands.Wait()
	got, streams := p.arrived()
	slices.Sort(got)
	if !slices.Equal(got, want) || len(streams) != 1 {
		p.Errorf("the inbox has %q in %d streams", got, len(streams))
	}
	p.run("Saved", "send", "last")
}

func testFileAsText(p *tips) {
	p.write("a.pdf", []byte("a"))
	p.write("b.pdf", []byte("b"))
	p.check(os.Mkdir(filepath.Join(p.dir, "leaks"), 0o700))
	for _, args := range [][]string{{"a.pdf"}, {"leaks/"}, {"--file", "a.pdf", "b.pdf"}} {
		p.run("error.*names a file or folder.*--file", append([]string{"send", "--to", p.address}, args...)...)
	}
	p.run("error.*looks like the path.*nothing was sent", "send", "--to", p.address, "--file", "a.pdf", "leaks/budgte.pdf")
	p.run("error.*no conversation", "replies")
	command := p.command("send", "--to", p.address)
	command.Stdin = strings.NewReader("a.pdf")
	p.check(command.Run())
	p.expect("a.pdf")
}

func testUnshownReply(p *tips) {
	p.run("Saved", "send", "--to", p.address, "tip")
	stream := p.expect("tip")
	long := strings.Repeat("more than a pipe holds\n", 50_000) + "The end."
	testkit.Must(p.inbox.Reply(p.Context(), stream, []byte(long), ""))
	command := p.command("replies")
	pager := testkit.Must(command.StdoutPipe())
	p.check(command.Start())
	testkit.Must(pager.Read(make([]byte, 1)))
	p.run("Saved", "send", "meanwhile") // time enough for the inbox to hear of the reply
	p.check(command.Process.Kill())
	_ = command.Wait()
	p.check(p.inbox.DeleteStream(p.Context(), stream)) // this spares a reply that is not taken
	p.run("The end", "replies")
	if replies := testkit.Must(p.inbox.Replies(p.Context(), stream, 0, 0)); !replies[0].Taken {
		p.Error("the inbox was not told that the reply was shown")
	}
}

func testFileDown(p *tips) {
	p.run("Saved", "send", "--to", p.address, "tip")
	stream, content := p.expect("tip"), testkit.Random(1<<20)
	reply := func(name string) {
		testkit.Must(p.inbox.ReplyFile(p.Context(), stream, inbox.Attachment{Name: name, Size: int64(len(content))}, bytes.NewReader(content), ""))
	}
	reply("../\x1b[2J form.pdf")
	p.run(`file, 1.05 MB: \.\./\\x1b.*replies --into`, "replies")
	p.check(p.inbox.DeleteStream(p.Context(), stream)) // this spares a file that is not saved
	if saved := testkit.Must(filepath.Glob(filepath.Join(p.dir, "*form*"))); saved != nil {
		p.Errorf("saved without being asked to: %q", saved)
	}
	save := []string{"replies", "--into", "."}
	p.startStalled(save...)()
	if saved := testkit.Must(filepath.Glob(filepath.Join(p.dir, "*form.pdf"))); saved != nil {
		p.Errorf("an unfinished file has its name: %q", saved)
	}
	name := p.run(`Saved as \S*/(reply-\w{16}-__2J_form.pdf)\n`, save...)[1]
	if !bytes.Equal(p.read(name), content) || p.read(name+".part") != nil {
		p.Errorf("%s is not the file, or its part is left", name)
	}

	reply("withdrawn.pdf")
	p.withdraw(stream, 2)
	p.run(`Reply \w{8} has been deleted`, "replies", "--into", ".")
}

func testLinkedConversation(p *tips) {
	p.run("Saved", "send", "--to", p.address, "--conversation", "stick/tip.toml", "one")
	p.check(os.Symlink("stick/tip.toml", filepath.Join(p.dir, "conversation.toml")))
	p.run("Saved", "send", "same")
	p.run("Saved", "send", "--conversation", "stick/tip.toml", "same")
	p.expect("one", "same", "same")
	p.run("Erased", "forget")
	if left := p.files(); len(left) != 1 {
		p.Errorf("left: %q", left)
	}
}

func TestAFileThatChangesIsNotSent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "growing")
	testkit.Must(0, os.WriteFile(path, []byte("start"), 0o600))
	files := testkit.Must(compose.OpenFiles([]string{path, path}))
	defer compose.CloseFiles(files)
	testkit.Must(0, os.WriteFile(path, []byte("start and more"), 0o600))
	if _, err := files[0].ReadAt(make([]byte, 5), 0); err == nil || len(files) != 1 {
		t.Errorf("%d files, and a read gave %v", len(files), err)
	}
}
