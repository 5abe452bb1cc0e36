package inbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

// site is a machine whose inbox and tools are processes, so that they can be killed. It has its own memory and user's settings.
type site struct {
	Dir, Peer, Listen, API, Home, Memory string

	t       *testing.T
	running *child // its inbox
}

// job is what a child does on a site.
type job struct {
	Site   site
	Verb   string
	Backup string
	Peers  []string
}

type child struct {
	*exec.Cmd
	output bytes.Buffer
	ended  chan struct{}
}

const jobVariable = "LANTERNPOST_TEST_JOB"

func newSite(t *testing.T) *site {
	s := &site{t: t, Dir: testkit.QuietDir(t), Home: t.TempDir(), Memory: filepath.Join("/dev/shm", "lanternpost-test-"+testkit.NewKey())}
	s.Peer, s.Listen, s.API = testkit.ServerAddress(), testkit.ServerAddress(), testkit.ServerAddress()
	s.reboot()
	t.Cleanup(func() { check(os.RemoveAll(s.Memory)) })
	return s
}

func (s *site) settings() Config {
	c := must(LoadConfig(filepath.Join(s.Dir, ConfigFile)))
	if c.Memory, c.Listen, c.OwnAddress, c.API = leastMemory, s.Listen, s.Listen, s.API; c.isReplicated() {
		c.Peer = s.Peer
	}
	return c
}

// doJob ends the process if that is a site's child.
func doJob() {
	var j job
	if json.Unmarshal([]byte(os.Getenv(jobVariable)), &j) != nil {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := os.Setenv("XDG_CONFIG_HOME", j.Site.Home)
	c := j.Site.settings()
	switch c.Logger = slog.Default(); j.Verb {
	case "run":
		err = errors.Join(err, Run(ctx, c))
	case "restore":
		err = errors.Join(err, Restore(ctx, c, must(os.Open(j.Backup))))
	case "grow":
		err = errors.Join(err, Grow(ctx, c.Dir, j.Peers))
	}
	if stop(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	syscall.Exit(0) // which os.Exit refuses within a test
}

func (s *site) begin(j job) *child {
	j.Site = *s
	test, _, _ := bytes.Cut([]byte(s.t.Name()), []byte("/"))
	c := &child{Cmd: exec.Command(os.Args[0], fmt.Sprintf("-test.run=^%s$", test)), ended: make(chan struct{})}
	c.Env = append(os.Environ(), jobVariable+"="+string(must(json.Marshal(j))), "RUNTIME_DIRECTORY="+s.Memory, "TMPDIR="+s.Home)
	c.Stdout, c.Stderr, c.SysProcAttr = &c.output, &c.output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(c.Start())
	go func() {
		_ = c.Wait() // its state says how it ended
		close(c.ended)
	}()
	s.t.Cleanup(func() {
		if c.end(syscall.SIGKILL); s.t.Failed() && s.running == c {
			s.t.Logf("%s said:\n%s", s.Peer, c.output.Bytes()[max(0, c.output.Len()-2000):])
		}
	})
	return c
}

func (c *child) end(how syscall.Signal) {
	_ = c.Process.Signal(how) // it may have ended
	<-c.ended
}

// do returns what a tool has said if it fails.
func (s *site) do(j job) error {
	c := s.begin(j)
	if <-c.ended; !c.ProcessState.Success() {
		return errors.New(c.output.String())
	}
	return nil
}

// interrupt kills a tool some time after a path has appeared.
func (s *site) interrupt(j job, path string, after time.Duration) {
	c := s.begin(j)
	defer c.end(syscall.SIGKILL)
	for !exists(s.Dir, path) {
		select {
		case <-c.ended:
			return
		case <-time.After(100 * time.Microsecond):
		}
	}
	time.Sleep(after)
}

func (s *site) start() { s.running = s.begin(job{Verb: "run"}) }

func (s *site) stop(how syscall.Signal) {
	if s.running != nil {
		s.running.end(how)
		s.running = nil
	}
}

func (s *site) reboot() { check(errors.Join(os.RemoveAll(s.Memory), os.Mkdir(s.Memory, 0o700))) }

// unpack puts another's folder, without its stores, over this one's.
func (s *site) unpack(from *site) {
	for _, entry := range must(os.ReadDir(from.Dir)) {
		if content, err := os.ReadFile(filepath.Join(from.Dir, entry.Name())); err == nil && from != s {
			check(os.WriteFile(filepath.Join(s.Dir, entry.Name()), content, 0o600))
		}
	}
}
