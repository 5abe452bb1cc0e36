package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestSavedMeansThatThisCommandDelivered(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, test := range map[string]func(*tips){
		"after a reply":                          testSameAfterAReply,
		"beside a running command":               testSameBesideAnother,
		"from an older conversation file":        testSameFromAnOlderFile,
		"when a dead command's file is finished": testSameFileFinished,
	} {
		t.Run(name, func(t *testing.T) {
			p := newTips(t, network)
			p.write("small", []byte("x"))
			p.write("big", testkit.Random(2<<20))
			test(p)
		})
	}
}

func testSameAfterAReply(p *tips) {
	send := []string{"send", "--to", p.address, "yes", "--file", "small", "--file", "big"}
	p.startStalled(send...)()
	testkit.Must(p.inbox.Reply(p.Context(), p.expect("yes", "small"), []byte("May we print it?"), ""))
	p.run("print", "replies")
	p.run("Saved: big", send...) // under a new key
	p.expect("yes", "small", "big")
}

func testSameBesideAnother(p *tips) {
	kill := p.startStalled("send", "--to", p.address, "see these", "--file", "small", "--file", "big")
	p.run("^Saved", "send", "see these", "--file", "small")
	kill()
	p.run("^Saved", "send", "see these")
	p.expect("see these", "small", "see these", "small", "see these")
}

func testSameFromAnOlderFile(p *tips) {
	p.run("Saved", "send", "--to", p.address, "one")
	older := p.read("conversation.toml")
	p.run("Saved", "send", "yes")
	p.write("conversation.toml", older)
	p.run("Saved", "send", "yes")
	p.expect("one", "yes", "yes")
}

// The older file is what a command leaves that dies just as the inbox has all of its upload.
func testSameFileFinished(p *tips) {
	send := []string{"send", "--key", "k", "--to", p.address, "--file", "big"}
	p.startStalled(send...)()
	older := p.read("conversation.toml")
	p.run("big: [1-9].*Saved: big", send...) // it goes on from where it stopped
	p.write("conversation.toml", older)
	p.run("Saved: big", "send", "--file", "big", "again")
	p.expect("big", "again", "big")
}

// slowTransfer is the least that 4 MiB take through a slowProxy.
const slowTransfer = 15 * time.Second

func slowProxy(t *testing.T) (address string) {
	const pieces = 300
	trickle := func(to, from net.Conn) {
		defer to.Close()
		for err := error(nil); err == nil; time.Sleep(slowTransfer / pieces) {
			_, err = io.CopyN(to, from, 4<<20/pieces)
		}
	}
	return testkit.Serve(t, func(client *net.TCPConn) {
		request, err := http.ReadRequest(bufio.NewReader(client))
		if err != nil {
			return
		}
		entry, err := net.Dial("tcp", request.Host)
		if err != nil {
			return
		}
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go trickle(client, entry)
		trickle(entry, client)
	})
}

func TestCommandsGiveUpOnlyWithoutProgress(t *testing.T) {
	t.Parallel()
	p := newTips(t, lanterntest.New(t))
	p.run("Saved", "send", "--to", p.address, "tip")
	stream, long := p.expect("tip"), strings.Repeat("0123456789abcde\n", 1<<18)
	testkit.Must(p.inbox.Reply(p.Context(), stream, []byte(long), ""))
	p.stall.Store(true)
	p.run("error.*no progress for 3s", "replies", "--timeout", "3s")
	p.stall.Store(false)
	slowly := []string{"--timeout", fmt.Sprint(slowTransfer * 2 / 3), "--proxy", slowProxy(t)}
	p.run("abcde\n\n$", append([]string{"replies"}, slowly...)...)
	command := p.command(append([]string{"send"}, slowly...)...)
	command.Stdin = strings.NewReader(long)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
