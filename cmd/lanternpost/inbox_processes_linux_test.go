package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

var (
	serviceStreams   = flag.Int("streams", 48, "streams in TestOneAddressManyProcesses")
	serviceKeepAlive = flag.Duration("keep-alive", time.Second, "their keep-alive; 0 is the default")
)

// inboxProcess is one `inbox run` of several.
type inboxProcess struct {
	*exec.Cmd
	place, api string
	env        []string
}

func (p *inboxProcess) start(n newsroom) {
	p.Cmd = n.command("inbox", "run", "--own-address", p.place, "--api", p.api)
	p.Env = append(p.Env, p.env...)
	n.check(p.Start())
	n.Cleanup(func() { _, _ = p.Process.Kill(), p.Wait() })
}

var connectionsGauge = regexp.MustCompile(`\nlanternpost_inbox_connections (\d+)`)

func (p *inboxProcess) connections(token string) int {
	request := testkit.Must(http.NewRequest(http.MethodGet, "http://"+p.api+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	return testkit.Must(strconv.Atoi(connectionsGauge.FindStringSubmatch(string(testkit.Must(io.ReadAll(response.Body))))[1]))
}

type echoService interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
}

// echo answers each message with its text, and checks that each stream's come once and in order.
func echo(ctx context.Context, t *testing.T, service echoService) {
	last := map[inbox.StreamID]uint64{}
	for step := (inbox.Step{Wait: time.Hour}); ctx.Err() == nil; {
		page, err := service.Next(ctx, "echo", step)
		if err != nil {
			continue
		}
		step.Ack = inbox.Refs(page)
		var replies []inbox.Outgoing
		for _, m := range page {
			if last[m.Stream]++; string(m.Body) != fmt.Sprint(last[m.Stream]) {
				t.Errorf("the service read %s where %d was due", m.Body, last[m.Stream])
			}
			replies = append(replies, inbox.Outgoing{Stream: m.Stream, Body: m.Body, Key: string(m.Body)})
		}
		for failed := true; failed && ctx.Err() == nil; {
			results, err := service.ReplyAll(ctx, replies)
			failed = err != nil || slices.ContainsFunc(results, func(sent inbox.Sent) bool { return sent.Err != nil })
		}
	}
}

// exchange sends a stream's next message, and waits for its echo.
func exchange(ctx context.Context, t *testing.T, stream *lanternpost.Stream) {
	text := fmt.Sprint(stream.State().Saved() + 1)
	delivery := testkit.Must(stream.Send(ctx, []byte(text)))
	if reply, err := stream.Receive(ctx); err != nil || delivery.Wait(ctx) != nil || string(reply.Body) != text {
		t.Errorf("the echo of %s was %q, %v", text, reply.Body, err)
	}
}

// Sources know one address. Behind it, real processes are added, drained, hung and killed, while
// half of the streams chat and the others only listen.
func TestOneAddressManyProcesses(t *testing.T) {
	t.Parallel()
	database := pgtest.Start(t)
	n := newsroom{T: t, dir: t.TempDir()}
	n.network = filepath.Join(n.dir, ".testnet", "network.toml")
	processes, up := make([]*inboxProcess, 4), []string{"testnet", "up", "--epoch", "5s"}
	for i := range processes {
		processes[i] = &inboxProcess{place: testkit.ServerAddress(), api: testkit.ServerAddress()}
		up = append(up, "--allow", processes[i].place)
	}
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", processes[0].place, "--listen", processes[0].place,
		"--postgres", pgtest.URL("postgres", database)+"&standby=none")[0]
	processes[0].start(n)
	processes[1].start(n)
	n.run("", up...)
	defer n.run("", "testnet", "down")

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	settings := testkit.Must(inbox.LoadConfig(filepath.Join(n.dir, "tips", inbox.ConfigFile)))
	service := testkit.Must(inbox.Open(ctx, settings))
	defer service.Close()
	var running, chatting sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { echo(ctx, t, service) })
	cfg := testkit.Must(lanternpost.LoadConfig(n.network))
	cfg.MemoryOnly, cfg.KeepAlive = true, *serviceKeepAlive
	client := testkit.Must(lanternpost.New(cfg))
	defer client.Close()

	streams, stop := make([]*lanternpost.Stream, *serviceStreams), make(chan struct{})
	for i := range streams {
		streams[i] = testkit.Must(client.OpenStream(address))
		chatting.Go(func() { exchange(ctx, t, streams[i]) })
		time.Sleep(5 * time.Millisecond)
	}
	chatting.Wait()
	busy, idle := streams[:len(streams)/2], streams[len(streams)/2:]
	for _, stream := range busy {
		chatting.Go(func() {
			for ticks := time.Tick(time.Duration(len(busy)) * 10 * time.Millisecond); ctx.Err() == nil; {
				select {
				case <-ticks:
					exchange(ctx, t, stream)
				case <-stop:
					return
				}
			}
		})
	}
	step := func(what string, do func()) {
		start := time.Now()
		do()
		t.Logf("%s: %v", what, time.Since(start).Round(100*time.Millisecond))
	}
	token := testkit.Must(os.ReadFile(filepath.Join(n.dir, "tips", "api.token")))
	add := func(p *inboxProcess, among int) {
		p.start(n)
		for p.connections(strings.TrimSpace(string(token))) < len(streams)/among*2/3 {
			time.Sleep(100 * time.Millisecond)
			n.check(ctx.Err())
		}
	}
	reachIdle := func() {
		text := rand.Text()
		for _, stream := range idle {
			var id inbox.StreamID
			n.check(id.UnmarshalText([]byte(stream.ID())))
			testkit.Must(service.Reply(ctx, id, []byte(text), text))
		}
		for _, stream := range idle {
			if reply, err := stream.Receive(ctx); err != nil || string(reply.Body) != text {
				t.Fatalf("an idle stream got %q, %v", reply.Body, err)
			}
		}
	}

	step("an added process has two thirds of its share", func() { add(processes[2], 3) })
	step("the process at the address has drained, and every idle stream has a reply", func() {
		n.check(errors.Join(processes[0].Process.Signal(syscall.SIGTERM), processes[0].Wait()))
		reachIdle()
	})
	step("a new stream has its echo", func() { exchange(ctx, t, testkit.Must(client.OpenStream(address))) })
	step("a process hangs, and every idle stream has a reply", func() {
		n.check(processes[1].Process.Signal(syscall.SIGSTOP))
		reachIdle()
	})
	step("another added process has two thirds of its share", func() { add(processes[3], 2) })
	step("a process is killed, and every idle stream has a reply", func() {
		n.check(errors.Join(processes[1].Process.Signal(syscall.SIGCONT), processes[2].Process.Kill()))
		reachIdle()
	})
	close(stop)
	chatting.Wait()
}
