package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/cli/sourcecmd"
	"lanternpost/internal/conversation"
	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestSourceIsToldTheTruth(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, test := range map[string]func(*tips){
		"texts and paths are used as given":             testExactArguments,
		"a file that is on disk counts as received":     testSavedFileIsTaken,
		"many files arrive in order, each of them once": testManyFiles,
		"a message that may be saved keeps its file":    testUnknownOutcomeKeepsTheConversation,
	} {
		t.Run(name, func(t *testing.T) { test(newTips(t, network)) })
	}
}

func testExactArguments(p *tips) {
	if runtime.GOOS != "linux" {
		p.Skip("other systems have no names that are not UTF-8")
	}
	const word = "\xee\xf2\xf7\xe5\xf2" // Windows-1251
	p.check(os.MkdirAll(filepath.Join(p.dir, "far", "inner"), 0o700))
	p.check(os.Symlink("far/inner", filepath.Join(p.dir, "link")))
	p.write("far/"+word+".txt", []byte("the right one"))
	p.write(word+".txt", []byte("another"))
	p.run(`Saved.*\(13 B\)`, "send", "--to", p.address, "--conversation", word+".toml", "--file", "link/../"+word+".txt", word)
	p.expect(word, word+".txt")
	if p.read(word+".toml") == nil {
		p.Errorf("the conversation is not under its name: %q", p.files())
	}
	p.run("error.*--proxy.*not UTF-8", "send", "--to", p.address, "--proxy", "desk:"+word+"@127.0.0.1:1", "x")
}

func testSavedFileIsTaken(p *tips) {
	p.run("Saved", "send", "--to", p.address, "tip")
	stream, content := p.expect("tip"), testkit.Random(100_000)
	for range 2 {
		testkit.Must(p.inbox.ReplyFile(p.Context(), stream, inbox.Attachment{Name: "form", Size: int64(len(content))}, bytes.NewReader(content), ""))
	}
	// This is what a run leaves that is stopped as the file gets its name.
	p.run("Reply.*Reply", "replies")
	second := "new/folder/" + folder.Prefix(testkit.Must(conversation.Open(filepath.Join(p.dir, "conversation.toml"), nil)).State.Taken.Hash) + "-form"
	p.check(os.MkdirAll(filepath.Join(p.dir, "new", "folder"), 0o700))
	p.check(os.Symlink("unplugged/form", filepath.Join(p.dir, second)))
	p.run("error.*is in the way", "replies", "--all", "--into", "new/folder")
	if testkit.Must(p.inbox.Replies(p.Context(), stream, 1, 1))[0].Taken {
		p.Error("a link to nothing passed for the saved file")
	}
	p.check(os.Remove(filepath.Join(p.dir, second)))
	p.write(second, []byte("the source has since filled it in"))

	p.run("Saved as.*Saved as", "replies", "--all", "--into", "new/folder")
	if replies := testkit.Must(p.inbox.Replies(p.Context(), stream, 0, 0)); !replies[0].Taken || !replies[1].Taken {
		p.Errorf("the inbox still waits for the source: %+v", replies)
	}
	if string(p.read(second)) != "the source has since filled it in" {
		p.Error("the source's copy was changed")
	}
	p.run("Saved as .*/other/new/reply-", "replies", "--all", "--into", "other/new")
	p.run("error.*is a file, not a folder", "replies", "--into", second)
	p.withdraw(stream, 2)
	p.run("has been deleted at the inbox.\n  Saved as .*"+second, "replies", "--all", "--into", "new/folder")
}

// failingCall gives every text one outcome.
type failingCall struct {
	conversation.SendCall
	outcome error
}

func (c failingCall) OpenAtEnd() (conversation.SendLine, error)              { return nil, c.outcome }
func (failingCall) ThroughLosses(_ context.Context, step func() error) error { return step() }

// One exit can pass on early data and then fake a wrong key, so only a refusal lets the file go.
func testUnknownOutcomeKeepsTheConversation(p *tips) {
	address := testkit.Must(message.ParseAddress(p.address))
	address.HostPort = "mistyped.test:1"
	for _, outcome := range []error{message.ErrRefused, message.ErrUnknown} {
		file := testkit.Must(conversation.CreateFor(seal.Masthead{}, filepath.Join(p.dir, "conversation.toml"), message.NewState(address, testkit.Must(os.Stat(p.dir)).ModTime()), nil, 0))
		sending := testkit.Must(file.Begin(p.Context(), nil, "k", []byte("minutes"), nil))
		err := (&conversation.Courier{SendCall: failingCall{outcome: fmt.Errorf("%w: %w", outcome, message.ErrWrongInbox)}, File: file}).Send(p.Context(), sending)
		sending.Close()
		err = new(sourcecmd.SendCommand).WrongAddress(err, file.EraseIfUnused)
		if kept := p.read("conversation.toml") != nil; kept != errors.Is(outcome, message.ErrUnknown) || kept != strings.Contains(err.Error(), "may have arrived") {
			p.Errorf("the file is kept: %v, after %v", kept, err)
		}
	}
	p.run("Saved", "send", "--to", p.address, "minutes") // the same key at its right host
	p.expect("minutes")
}

func testManyFiles(p *tips) {
	send, want := []string{"send", "--key", "k", "--to", p.address}, []string{}
	for i := range 129 {
		want = append(want, fmt.Sprintf("page%03d", i))
		p.write(want[i], testkit.Random(1+i))
		send = append(send, "--file", want[i])
	}
	p.write(want[64], testkit.Random(message.SmallFile+1))
	p.startStalled(send...)()
	p.run("Saved: "+strings.Join(want, ".*Saved: "), send...)
	got, streams := p.arrived()
	if !slices.Equal(got, want) {
		p.Fatalf("the inbox has %q", got)
	}
	for _, name := range want {
		content := p.read(name)
		testkit.Must(p.inbox.ReplyFile(p.Context(), streams[0], inbox.Attachment{Name: name, Size: int64(len(content))}, bytes.NewReader(content), ""))
	}
	paths := p.run(`Saved as \S*/(saved/\S*`+strings.Join(want, `)\n.*Saved as \S*/(saved/\S*`)+")", "replies", "--into", "saved")[1:]
	for i, reply := range testkit.Must(p.inbox.Replies(p.Context(), streams[0], 0, 0)) {
		if !reply.Taken || !bytes.Equal(p.read(paths[i]), p.read(want[i])) {
			p.Errorf("%s is not the file, or is not taken: %v", paths[i], reply.Taken)
		}
	}
	p.run("No new replies", "replies")
}
