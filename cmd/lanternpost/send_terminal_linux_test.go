package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// typed is a command with a terminal of its own.
type typed struct {
	*exec.Cmd
	keyboard *os.File
}

// withoutKey returns a send that has no terminal either.
func (p *tips) withoutKey(args ...string) *exec.Cmd {
	command := p.command(append([]string{"send"}, args...)...)
	command.Args, command.SysProcAttr = slices.Delete(command.Args, 2, 4), &syscall.SysProcAttr{Setsid: true}
	return command
}

// atTerminal starts a send whose text is piped. answers are typed ahead.
func (p *tips) atTerminal(answers, text string, args ...string) typed {
	command := p.withoutKey(append(args, "--no-passphrase", "--to", p.address, "-")...)
	command.Stdin = strings.NewReader(text)
	return p.typeAt(command, answers)
}

// typeAt starts a command at a terminal of its own, which is its input too unless it has one.
func (n newsroom) typeAt(command *exec.Cmd, answers string) typed {
	keyboard := testkit.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	n.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	terminal := testkit.Must(os.OpenFile(fmt.Sprint("/dev/pts/", testkit.Must(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	if command.Stdout, command.Stderr = terminal, terminal; command.Stdin == nil {
		command.Stdin = terminal
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: 1}
	testkit.Must(keyboard.WriteString(answers))
	n.check(command.Start())
	n.Cleanup(func() { _, _, _ = command.Process.Kill(), command.Wait(), keyboard.Close() })
	return typed{command, keyboard}
}

// stalledAtTerminal returns once the send is stuck in its file.
func (p *tips) stalledAtTerminal(answers, text string) (kill func()) {
	p.stall.Store(true)
	defer p.stall.Store(false)
	send := p.atTerminal(answers, text, "--file", "big")
	select {
	case <-p.stalled:
	case <-testkit.Context(p).Done():
		p.Fatal("it moved no file")
	}
	return func() { _, _ = send.Process.Kill(), send.Wait() }
}

// finishes returns the submatches of want in what a send that succeeds has shown.
func (p *tips) finishes(send typed, asks bool, want string) []string {
	p.Helper()
	shown, _ := io.ReadAll(send.keyboard) // which fails once the command has gone
	match := regexp.MustCompile("(?s)" + want).FindStringSubmatch(string(shown))
	if err := send.Wait(); err != nil || match == nil || bytes.Contains(shown, []byte("Is this that send again?")) != asks {
		p.Fatalf("%v: %s\nwant %s, with a question: %v", err, shown, want, asks)
	}
	return match
}

func TestASendWithoutAKey(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	const spare = "no\n" // so that a needless question fails the test at once
	for name, test := range map[string]func(*tips){
		"is refused without a terminal": func(p *tips) {
			if said, err := p.withoutKey("--to", p.address, "tip").CombinedOutput(); err == nil || !bytes.Contains(said, []byte("needs --key")) {
				p.Errorf("%v: %s", err, said)
			}
			p.run("error.*--key: it is empty", "send", "--key", "", "--to", p.address, "tip")
			p.run("error.*no conversation", "replies")
		},
		"is new once the one before has finished, and leaves no key": func(p *tips) {
			for range 2 {
				p.finishes(p.atTerminal(spare, "yes"), false, "Saved")
			}
			if p.expect("yes", "yes"); bytes.Contains(p.read("conversation.toml"), []byte("drawn")) {
				p.Error("a key stays")
			}
		},
		"carries on a dead one if the user says so, even after a reply": func(p *tips) {
			p.stalledAtTerminal(spare, "yes")()
			testkit.Must(p.inbox.Reply(p.Context(), p.expect("yes"), []byte("thanks"), ""))
			p.run("thanks", "replies")
			p.finishes(p.atTerminal("\nwhat\n Y \n", "yes", "--file", "big"), true, "It is message 1.*Saved: big")
			p.finishes(p.atTerminal(spare, "yes"), false, "Saved")
			p.expect("big", "yes")
		},
		"prints a dead one's key if the user says no": func(p *tips) {
			p.stalledAtTerminal(spare, "yes")()
			key := p.finishes(p.atTerminal("no\n", "yes"), true, `--key (\w+).*Saved`)[1]
			p.run("Saved: big", "send", "--key", key, "--file", "big", "yes")
			p.finishes(p.atTerminal(spare, "last"), false, "Saved")
			p.expect("yes", "yes", "big", "last")
		},
		"asks nothing about a living one, and finds its own among several dead": func(p *tips) {
			first, second := p.stalledAtTerminal(spare, "first"), p.stalledAtTerminal("yes\n", "second")
			first()
			second()
			p.finishes(p.atTerminal("yes\n", "first", "--file", "big"), true, "It is message 1.*Saved: big")
			p.finishes(p.atTerminal("yes\n", "second", "--file", "big"), true, "It is message 2.*Saved: big")
			p.expect("first", "second", "big", "big")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTips(t, network)
			p.write("big", testkit.Random(2<<20))
			test(p)
		})
	}
}
