package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// The folder of one `inbox init --peers` is copied and run three times. The service begins at the process that is killed.
func TestThreePeersOutliveAnyOne(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.network = filepath.Join(n.dir, ".testnet", "network.toml")
	memory := testkit.Must(os.MkdirTemp("/dev/shm", "lanternpost-test-")) //nolint:usetesting // it must be a tmpfs
	t.Cleanup(func() { os.RemoveAll(memory) })
	var processes []*inboxProcess
	peers, up := []string{}, []string{"testnet", "up", "--epoch", "5s"}
	for i := range 3 {
		env := []string{"RUNTIME_DIRECTORY=" + memory, fmt.Sprint("LANTERNPOST_INBOX=tips", i)}
		processes = append(processes, &inboxProcess{place: testkit.ServerAddress(), api: testkit.ServerAddress(), env: env})
		peers, up = append(peers, testkit.ServerAddress()), append(up, "--allow", processes[i].place)
	}
	address := n.run(`\S+@\S+`, "inbox", "init", "--peers", strings.Join(peers, ","),
		"--address", processes[1].place, "--listen", processes[1].place, "--api", processes[0].api)[0]
	for i, p := range processes {
		n.check(exec.Command("cp", "-a", filepath.Join(n.dir, "tips"), filepath.Join(n.dir, fmt.Sprint("tips", i))).Run())
		p.start(n)
	}
	n.run("begun", "inbox", "resume", "--empty")
	n.run("", up...)
	defer n.run("", "testnet", "down")

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	settings := testkit.Must(inbox.LoadConfig(filepath.Join(n.dir, "tips", inbox.ConfigFile)))
	settings.API = processes[2].api
	service := testkit.Must(inbox.Connect(settings))
	defer service.Close()
	cfg := testkit.Must(lanternpost.LoadConfig(n.network))
	cfg.MemoryOnly, cfg.KeepAlive = true, time.Second
	client := testkit.Must(lanternpost.New(cfg))
	defer client.Close()
	var serving, chatting sync.WaitGroup
	var ending atomic.Bool
	defer func() { ending.Store(true); chatting.Wait(); cancel(); serving.Wait() }()
	serving.Go(func() { echo(ctx, t, service) })
	echoes := make([]atomic.Int64, 18)
	open := func(i int) *lanternpost.Stream {
		for {
			stream := testkit.Must(client.OpenStream(address))
			if inbox.ShardOf(resume.State(stream).ID(), settings.Shards)%3 == i%3 { // so that each process leads some
				return stream
			}
			n.check(stream.Close())
		}
	}
	idle := make([]*lanternpost.Stream, 9)
	for i := range idle {
		idle[i] = open(i)
		chatting.Go(func() { exchange(ctx, t, idle[i]) })
	}
	chatting.Wait()
	for i := range echoes {
		stream := open(i)
		chatting.Go(func() {
			for ; !ending.Load() && !t.Failed(); echoes[i].Add(1) {
				exchange(ctx, t, stream)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	after := func(what string, err error) {
		n.check(err)
		start, goals := time.Now(), []int64{}
		for i := range echoes {
			goals = append(goals, echoes[i].Load()+2)
		}
		for _, stream := range idle {
			testkit.Eventually(t, "a reply to be posted after "+what, func() bool {
				_, err := service.Reply(ctx, resume.State(stream).ID(), []byte(what), what)
				return err == nil
			})
		}
		for _, stream := range idle {
			if reply, err := stream.Receive(ctx); err != nil || string(reply.Body) != what {
				t.Fatalf("after %s, an idle stream got %q, %v", what, reply.Body, err)
			}
		}
		for i, goal := range goals {
			testkit.Eventually(t, "echoes after "+what, func() bool { return echoes[i].Load() >= goal })
		}
		t.Logf("every source had a reply %v after %s", time.Since(start).Round(100*time.Millisecond), what)
	}
	token := strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(n.dir, "tips", "api.token")))))
	for _, p := range processes {
		testkit.Eventually(t, "sources at every process", func() bool { return p.connections(token) > 0 })
	}

	after("the start", nil)
	after("a pause", processes[1].Process.Signal(syscall.SIGSTOP))
	after("its end", processes[1].Process.Signal(syscall.SIGCONT))
	after("a kill", processes[2].Process.Kill())
	_, _ = processes[1].Process.Kill(), processes[1].Wait()
	processes[1].start(n)
	after("a restart beside a dead peer", nil)
}

func TestStatusChecksEveryPeersAddress(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.network = filepath.Join(n.dir, ".testnet", "network.toml")
	memory := testkit.Must(os.MkdirTemp("/dev/shm", "lanternpost-test-")) //nolint:usetesting // it must be a tmpfs
	t.Cleanup(func() { os.RemoveAll(memory) })
	peers := []string{testkit.ServerAddress(), testkit.ServerAddress(), testkit.ServerAddress()}
	places, api := []string{testkit.ServerAddress(), testkit.ServerAddress(), testkit.ServerAddress()}, testkit.ServerAddress()
	n.run(`\S+@\S+`, "inbox", "init", "--peers", strings.Join(peers, ","), "--address", places[0], "--listen", places[0], "--api", api)
	for i, place := range places {
		folder := fmt.Sprint("tips", i)
		n.check(exec.Command("cp", "-a", filepath.Join(n.dir, "tips"), filepath.Join(n.dir, folder)).Run())
		(&inboxProcess{place: place, api: api, env: []string{"RUNTIME_DIRECTORY=" + memory, "LANTERNPOST_INBOX=" + folder}}).start(n)
		api = testkit.ServerAddress()
	}
	n.run("begun", "inbox", "resume", "--empty")
	n.run("", "testnet", "up", "--allow", places[0], "--allow", places[1])
	defer n.run("", "testnet", "down")
	testkit.Eventually(t, "a complaint about the third machine", func() bool {
		output, err := n.command("inbox", "status").CombinedOutput()
		text := string(output)
		return err != nil && strings.Count(text, "not allow exits") == 1 && strings.Contains(text, "not allow exits to connect to "+places[2])
	})
}
