package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// event is a line of --json.
type event struct {
	Event, ID, Path string
	Message, File   uint64
	Body            []byte
	Text            *string
	Seen, Withdrawn bool
	Messages, Files lanternpost.Runs
	Attachment      struct {
		Name      string
		NameBytes []byte `json:"name_bytes"`
		Size      int64
	}
}

func (n newsroom) events(args ...string) (events []event) {
	n.Helper()
	out, err := n.command(append(args, "--json")...).Output()
	n.check(err)
	for line := range bytes.Lines(out) {
		var e event
		n.check(json.Unmarshal(line, &e))
		events = append(events, e)
	}
	return events
}

func TestCommandsServePrograms(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, test := range map[string]func(*tips){
		"replies come exactly":            testExactReplies,
		"a repeat under a key is dropped": testKeyedSend,
	} {
		t.Run(name, func(t *testing.T) { test(newTips(t, network)) })
	}
}

func testExactReplies(p *tips) {
	p.write("form", []byte("a form"))
	saved := p.events("send", "--to", p.address, "tip", "--file", "form")
	if len(saved) != 2 || saved[0].Event != "saved" || saved[0].Message != 1 || saved[1].File != 1 || saved[1].Attachment.Name != "form" || saved[1].Attachment.Size != 6 {
		p.Errorf("send printed %+v", saved)
	}
	stream, bodies := p.expect("tip", "form"), []string{"\xd6", `\xd6`, "\ufeffa\tb\r\n", "", "\u009b\u202e"}
	for _, body := range bodies {
		testkit.Must(p.inbox.Reply(p.Context(), stream, []byte(body), ""))
	}
	testkit.Must(p.inbox.ReplyFile(p.Context(), stream, inbox.Attachment{Name: "\xd6.txt", Size: 4}, strings.NewReader("file"), ""))
	gone := testkit.Must(p.inbox.Post(p.Context(), inbox.Outgoing{Stream: stream, Body: []byte("gone")}))
	p.check(p.inbox.Withdraw(p.Context(), stream, gone))

	got, again := p.events("replies", "--into", "got"), p.events("replies", "--all")
	if len(got) != len(bodies)+2 || len(again) != len(got) {
		p.Fatalf("replies printed %+v, and then %+v", got, again)
	}
	for i, e := range got {
		if e.Event != "reply" || e.ID == "" || e.Seen || e.Withdrawn != (i == len(got)-1) || !again[i].Seen || again[i].ID != e.ID {
			p.Errorf("%+v, and then %+v", e, again[i])
		} else if i < len(bodies) && (e.Body == nil || string(e.Body) != bodies[i] || (e.Text == nil) != (i == 0) || i > 0 && *e.Text != bodies[i]) {
			p.Errorf("%q came as %+v", bodies[i], e)
		}
	}
	if file := got[len(bodies)]; string(file.Attachment.NameBytes) != "\xd6.txt" || string(testkit.Must(os.ReadFile(file.Path))) != "file" {
		p.Errorf("the file came as %+v", file)
	}
	p.run(`^Reply \w{8}:\n  \| \\xd6\n\nReply \w{8}:\n  \| \\\\xd6\n`, "replies", "--all")
}

func testKeyedSend(p *tips) {
	ids := map[inbox.MessageID]bool{}
	send := func(news int, content string, args ...string) {
		p.Helper()
		p.write("form", []byte(content))
		p.run("Saved.*Saved: form", append([]string{"send", "--to", p.address, "--file", "form"}, args...)...)
		known := len(ids)
		for _, m := range p.next() {
			if ids[m.ID] {
				p.Errorf("%q delivered something twice", args)
			}
			ids[m.ID] = true
		}
		if len(ids)-known != news {
			p.Errorf("%q with %q brought %d new ids, want %d", args, content, len(ids)-known, news)
		}
	}
	send(2, "first", "--key", "a secret", "tip")
	send(0, "first", "--key", "a secret", "tip")
	send(2, "second", "--key", "a secret", "other words")
	send(1, "third", "--key", "a secret", "tip")
	send(0, "second", "--key", "a secret", "other words")
	send(2, "first", "--key", "another", "tip")
	send(2, "first", "tip")
	send(2, "first", "tip")

	p.check(os.Mkdir(filepath.Join(p.dir, "other"), 0o700))
	p.write("other/form", []byte("namesake"))
	send(2, "own", "--key", "two", "--file", "other/form")
	p.write("other/form", []byte("own"))
	send(0, "namesake", "--key", "two", "--file", "other/form")

	p.killAfter("Waiting for a reply", 0, "send", "--key", "a secret", "--wait", "stopped")
	if bytes.Contains(p.read("conversation.toml"), []byte("a secret")) {
		p.Error("the conversation file has the key")
	}
}
