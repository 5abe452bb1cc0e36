package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// operator does what docs/backups.md says.
type operator struct {
	newsroom
	page, bin string
	address   string
	stopInbox func()
}

func newOperator(t *testing.T) *operator {
	o := &operator{newsroom: newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, page: manualPages(t)["docs/backups.md"], bin: t.TempDir()}
	self := testkit.Must(os.Executable())
	o.check(os.Symlink(self, filepath.Join(o.bin, "lanternpost")))
	return o
}

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```[a-z]*\n(.*?)^ *```")
	codeSpan  = regexp.MustCompile("`([^`\n]+)`")
)

// says returns the page's first block of code that holds a text, or else its first inline code that does.
func (o *operator) says(text string, kinds ...*regexp.Regexp) string {
	o.Helper()
	for _, kind := range append(kinds, codeBlock, codeSpan) {
		for _, match := range kind.FindAllStringSubmatch(o.page, -1) {
			if strings.Contains(match[1], text) {
				return match[1]
			}
		}
	}
	o.Fatalf("the page has no code with %q", text)
	return ""
}

// shell runs lines on the inbox's machine.
func (o *operator) shellCommand(lines ...string) *exec.Cmd {
	command := o.command()
	command.Path, command.Args = "/bin/sh", []string{"sh", "-c", strings.Join(lines, "\n")}
	command.Env = append(command.Env, "PATH="+o.bin+":"+os.Getenv("PATH"))
	return command
}

func (o *operator) shell(lines ...string) string {
	o.Helper()
	output, err := o.shellCommand(lines...).CombinedOutput()
	if err != nil {
		o.Fatalf("%s: %v\n%s", lines, err, output)
	}
	return strings.TrimSpace(string(output))
}

func here(command, input string) string { return command + " <<'END'\n" + input + "\nEND" }

func (o *operator) makeInbox() {
	o.address = o.shell(fmt.Sprintf(`lanternpost inbox --dir tips init --address %s --api %s`, testkit.ServerAddress(), testkit.ServerAddress()))
	o.startInbox()
}

func (o *operator) startInbox() {
	o.stopInbox = o.start("inbox", "run")
	o.awaitBytes(0)
}

func (o *operator) send(text string) {
	o.Helper()
	o.run("Saved", "send", "--to", o.address, text)
}

func (o *operator) wantTexts(want string) {
	o.Helper()
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(o.dir, "tips", inbox.ConfigFile)))))
	defer remote.Close()
	var texts []string
	o.awaitBytes(0)
	for _, m := range testkit.Must(remote.Next(o.Context(), "test", inbox.Step{})) {
		texts = append(texts, string(m.Body))
	}
	if got := strings.Join(texts, " "); got != want {
		o.Fatalf("the inbox holds %q, and should hold %q", got, want)
	}
}

func (o *operator) rotateKey() {
	o.stopInbox()
	advice := o.shell(regexp.MustCompile("`(lanternpost inbox rotate-key)`").FindStringSubmatch(manualPages(o.T)["docs/inbox.md"])[1])
	if !strings.Contains(advice, "whole folder") {
		o.Errorf("rotate-key does not ask for a copy of the whole folder: %s", advice)
	}
	o.startInbox()
}

func TestTheFilesThatRotateKeyNamesAreAllThatAnotherMachineNeeds(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("cp -Rp tips other")
	advice := o.shell("lanternpost inbox --dir other rotate-key")
	named := regexp.MustCompile(`Copy only (\S+), (\S+) and (\S+) to`).FindStringSubmatch(advice)
	if named == nil || !strings.Contains(manualPages(t)["docs/inbox.md"], fmt.Sprintf("Copy only `%s`, `%s` and `%s`", named[1], named[2], named[3])) {
		t.Fatalf("the command and the manual do not name the same three files: %s", advice)
	}
	o.shell("cd other && cp -p " + strings.Join(named[1:], " ") + " ../tips")
	o.startInbox()
	o.send("two")
	o.wantTexts("one two")
}
