package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/net/proxy"
	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/replay"
	"lanternpost/lab/resume"
	"lanternpost/lanterntest"
)

// preparation readies a load. Only move is timed, and arrived then returns what has come across.
type preparation func(load) (move func() error, arrived func() [][]byte)

var waysIn = []struct {
	name  string
	start func(*trial) preparation
}{{"stream", (*trial).byStream}, {"conversation", (*trial).byConversation}, {"command", (*trial).byCommand}, {"socks", (*trial).bySOCKS}}

// trial is one way in, on one line.
type trial struct {
	*testing.B
	network       *lanterntest.Network
	line          replay.Line
	dir, consumer string
	stream        inbox.StreamID // of the last message that saved has seen
}

func newTrial(b *testing.B, network *lanterntest.Network, line replay.Line) *trial {
	return &trial{B: b, network: network, line: line, dir: b.TempDir(), consumer: rand.Text()}
}

// saved takes all texts and files out of the inbox.
func (t *trial) saved() (contents [][]byte) {
	for step := (inbox.Step{Delete: true}); ; {
		page := testkit.Must(t.network.Inbox.Next(t.Context(), t.consumer, step))
		if step.Ack = inbox.Refs(page); len(page) == 0 {
			return contents
		}
		for _, m := range page {
			if t.stream = m.Stream; m.Attachment != nil {
				file := testkit.Must(t.network.Inbox.OpenAttachment(t.Context(), m.Ref))
				m.Body = testkit.Must(io.ReadAll(file))
				_ = file.Close()
			}
			contents = append(contents, m.Body)
		}
	}
}

// post makes replies of a load.
func (t *trial) post(l load) {
	for _, content := range l.contents {
		if l.isText {
			testkit.Must(t.network.Inbox.Reply(t.Context(), t.stream, content, ""))
		} else {
			testkit.Must(t.network.Inbox.ReplyFile(t.Context(), t.stream, inbox.Attachment{Name: "file", Size: int64(l.size)}, bytes.NewReader(content), ""))
		}
	}
}

func readAll(paths []string) (contents [][]byte) {
	for _, path := range paths {
		contents = append(contents, testkit.Must(os.ReadFile(path)))
	}
	return contents
}

// byStream connects anew for each load, so that no reply comes before it is timed.
func (t *trial) byStream() preparation {
	ctx, client := t.Context(), t.client()
	stream := testkit.Must(client.OpenStream(t.network.InboxAddress))
	testkit.Must(0, errors.Join(testkit.Must(stream.Send(ctx, nil)).Wait(ctx), stream.Close()))
	t.saved()
	resumed := func(move func() error) func() error {
		return func() error {
			stream = testkit.Must(resume.Stream(client, resume.State(stream)))
			return errors.Join(move(), stream.Flush(ctx), stream.Close())
		}
	}
	return func(l load) (func() error, func() [][]byte) {
		if t.line.Way == "up" {
			return resumed(func() (err error) {
				if l.isText {
					_, err = stream.Send(ctx, l.contents[0])
					return err
				}
				var files []lanternpost.Attachment
				for _, content := range l.contents {
					files = append(files, lanternpost.Attachment{Content: bytes.NewReader(content), Size: int64(l.size)})
				}
				_, err = stream.AttachAll(ctx, files...)
				return err
			}), t.saved
		}
		t.post(l)
		var texts [][]byte
		var paths []string
		return resumed(func() error {
			var downloads errgroup.Group
			for _, path := range l.paths {
				reply := testkit.Must(stream.Receive(ctx))
				if stream.Keep(reply); l.isText {
					texts = append(texts, reply.Body)
					continue
				}
				paths = append(paths, path+".got")
				downloads.Go(func() error { return stream.DownloadFile(ctx, *reply.File, path+".got", nil) })
			}
			return downloads.Wait()
		}), func() [][]byte { return append(texts, readAll(paths)...) }
	}
}

// byConversation has each load copied to the outbox, or stored as received.
func (t *trial) byConversation() preparation {
	talk := testkit.Must(t.client().OpenConversation(lanternpost.ConversationConfig{
		Path: t.dir + "/conversation.toml", Inbox: t.network.InboxAddress, OnLoss: func(loss *lanternpost.Loss) error { return loss },
	}))
	testkit.Must(0, talk.Send(t.Context(), lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")}, nil))
	t.saved()
	return func(l load) (func() error, func() [][]byte) {
		if t.line.Way == "up" {
			letter := lanternpost.Letter{Key: testkit.NewKey(), Text: l.contents[0]}
			for i := 0; i < l.pieces && !l.isText; i++ {
				letter = lanternpost.Letter{Key: testkit.NewKey(), Files: append(letter.Files, lanternpost.Enclosure{Path: l.paths[i]})}
			}
			letter.Key = rand.Text()
			return func() error { _, err := talk.Queue(letter); return errors.Join(err, talk.Flush(t.Context())) }, t.saved
		}
		t.post(l)
		var texts [][]byte
		var paths []string
		return func() error {
			return talk.Receive(t.Context(), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: l.dir}, func(reply lanternpost.Received) error {
				if l.isText {
					texts = append(texts, reply.Body)
				} else {
					paths = append(paths, reply.Path)
				}
				return nil
			})
		}, func() [][]byte { return append(texts, readAll(paths)...) }
	}
}

func (t *trial) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), testkit.Must(os.Executable()), append(args, "--network", t.network.NetworkFile, "--state-dir", "state")...)
	command.Dir, command.Env = t.dir, append(os.Environ(), newsroomChild+"=1", childLine+"="+t.line.String())
	return command
}

func (t *trial) byCommand() preparation {
	testkit.Must(0, t.command("send", "--to", t.network.InboxAddress, "hello").Run())
	t.saved()
	return func(l load) (func() error, func() [][]byte) {
		if t.line.Way == "up" {
			send := t.command("send")
			if send.Stdin = bytes.NewReader(l.contents[0]); !l.isText {
				for _, path := range l.paths {
					send.Args, send.Stdin = append(send.Args, "--file", path), nil
				}
			}
			return send.Run, t.saved
		}
		t.post(l)
		var output bytes.Buffer
		replies := t.command("replies", "--json", "--into", l.dir)
		replies.Stdout = &output
		return replies.Run, func() (texts [][]byte) {
			var paths []string
			for line := range bytes.Lines(output.Bytes()) {
				var e event
				if testkit.Must(0, json.Unmarshal(line, &e)); l.isText {
					texts = append(texts, e.Body)
				} else {
					paths = append(paths, e.Path)
				}
			}
			return append(texts, readAll(paths)...)
		}
	}
}

// bySOCKS gives each piece a connection of its own. That begins with the piece's number, and each side then sends what it has.
func (t *trial) bySOCKS() preparation {
	address := testkit.ServerAddress()
	socks, dialer := t.command("proxy", "--listen", address), testkit.Must(proxy.SOCKS5("tcp", address, nil, nil))
	testkit.Must(0, socks.Start())
	t.Cleanup(func() { _ = socks.Wait() })
	exchange := func(server string, request []byte) ([]byte, error) {
		conn, err := dialer.Dial("tcp", server)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		_, writeErr := conn.Write(request)
		closeErr := conn.(*net.TCPConn).CloseWrite()
		answer, err := io.ReadAll(conn)
		return answer, errors.Join(writeErr, closeErr, err)
	}
	echo := testkit.Serve(t, testkit.Echo)
	testkit.Eventually(t, "the proxy", func() bool { _, err := exchange(echo, []byte{0}); return err == nil })
	return func(l load) (func() error, func() [][]byte) {
		requests, answers, arrived := l.contents, make([][]byte, l.pieces), make([][]byte, l.pieces)
		if t.line.Way == "down" {
			requests, answers = answers, requests
		}
		var mu sync.Mutex
		note := func(piece int, content []byte) {
			mu.Lock()
			defer mu.Unlock()
			arrived[piece] = append(content, arrived[piece]...)
		}
		server := testkit.Serve(t, func(conn *net.TCPConn) {
			if request, _ := io.ReadAll(conn); len(request) > 0 {
				note(int(request[0]), request[1:])
				_, _ = conn.Write(answers[request[0]])
			}
		})
		return func() error {
			var exchanges errgroup.Group
			for piece, request := range requests {
				exchanges.Go(func() error {
					answer, err := exchange(server, append([]byte{byte(piece)}, request...))
					note(piece, answer)
					return err
				})
			}
			return exchanges.Wait()
		}, func() [][]byte { return arrived }
	}
}
