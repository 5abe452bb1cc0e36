package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// files lists all that is under the source's folder, which is also its home.
func (p *tips) files() (names []string) {
	p.check(fs.WalkDir(os.DirFS(p.dir), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	}))
	return names[1:]
}

// read returns nothing for a folder.
func (p *tips) read(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(p.dir, name))
	return data
}

func testNoTextLeft(p *tips) {
	const text = "The offshore firm is his."
	file := filepath.Join(p.TempDir(), "offshore.pdf")
	p.check(os.WriteFile(file, testkit.Random(1<<20), 0o600))
	search := func() {
		for _, name := range p.files() {
			if strings.Contains(name+string(p.read(name)), "offshore") {
				p.Errorf("%s holds the text or the file's name", name)
			}
		}
	}
	send := []string{"send", "--key", "k", "--to", p.address, "--file", file, text}
	p.startStalled(send...)()
	search()
	p.run("Saved.*Saved", send...)
	search()

	path := filepath.Join(p.dir, "conversation.toml")
	if mode := testkit.Must(os.Stat(path)).Mode(); mode.Perm()&0o077 != 0 {
		p.Errorf("others can read the conversation: %v", mode)
	}
	state := testkit.Must(conversation.Open(path, nil)).State
	if guess := message.NewChain(state.Secret, message.AttachmentID{}).Next(message.Position{}, []byte(text)); guess == state.Saved {
		p.Error("the file confirms a guess of the text")
	}
	if !regexp.MustCompile(`^version = 8\nstream = \S+\n\n\[saved\]\n(\w+ = \d\n)+\n\[items\]\ncount = \d\nfresh = "[\w-]{32,48}"\n$`).Match(p.read("conversation.toml")) {
		p.Errorf("the file holds more than its version, the stream, and its items' numbers and prints:\n%s", p.read("conversation.toml"))
	}
}

func testLock(p *tips) {
	p.write("right", []byte("caf\u00e9 horse battery\n"))
	p.write("retyped", []byte("\ufeffcafe\u0301 horse\u00a0battery \r\n \r\n"))
	p.write("other", []byte("staple"))
	p.run("error.*no terminal", "send", "--to", p.address, "--lock", "never")
	p.run("error.*missing", "send", "--to", p.address, "--passphrase-file", "missing", "never")
	p.run("Saved", "send", "--to", p.address, "--passphrase-file", "right", "one")
	p.run("error.*passphrase is needed", "replies")
	p.run("error.*passphrase is wrong", "send", "--to", p.address, "--passphrase-file", "other", "never")
	p.run("is locked", "lock", "--passphrase-file", "retyped", "--new-passphrase-file", "other")
	p.run("Saved", "send", "--passphrase-file", "other", "two")
	if bytes.Contains(p.read("conversation.toml"), []byte("stream")) {
		p.Errorf("the file is not locked:\n%s", p.read("conversation.toml"))
	}
	p.run("needs no passphrase", "lock", "--remove", "--passphrase-file", "other")
	p.run("Saved", "send", "three")
	p.expect("one", "two", "three")
}

func testForget(p *tips) {
	p.write("big", testkit.Random(1<<20))
	p.run("error.*not UTF-8", "forget", "--conversation", "big")
	p.run("Saved", "send", "--to", p.address, "--state-dir", "state", "one")
	p.write(".conversation.toml.123.unfinished", p.read("conversation.toml")) // as a crash leaves it
	kill := p.startStalled("send", "--file", "big")
	// That one may end as soon as its conversation is erased.
	killOther := p.startStalled("send", "--to", p.address, "--conversation", filepath.Join(p.TempDir(), "other.toml"), "--file", "big")
	p.run("error.*another lanternpost command", "forget")
	kill()
	killOther()
	p.run("Found no conversation.*Erased the choice of entry", "forget", "--state-dir", "state")
	if left := p.files(); !slices.Equal(left, []string{"big"}) {
		p.Errorf("left: %q", left)
	}

	p.run("Saved", "send", "--to", p.address, "--state-dir", ".", "two")
	p.run("Erased.*holds other files", "forget", "--state-dir", ".")
	if left := p.files(); !slices.Equal(left, []string{"big"}) {
		p.Errorf("left: %q", left)
	}
}

func testOneStateDir(p *tips) {
	digest := sha256.Sum256([]byte(p.network))
	byPath := fmt.Sprintf("lanternpost/client-%x", digest[:6])
	p.run("Saved", "send", "--to", p.address, "--state-dir", byPath, "one")
	p.write(byPath+"/marker", nil)
	p.run("Saved", "send", "two")
	p.write("copy.toml", testkit.Must(os.ReadFile(p.network)))
	p.run("Saved", "send", "--network", "copy.toml", "three")
	dirs := testkit.Must(filepath.Glob(filepath.Join(p.dir, "lanternpost", "*")))
	if _, err := os.Stat(filepath.Join(dirs[0], "marker")); len(dirs) != 1 || err != nil {
		p.Errorf("state folders: %q, %v", dirs, err)
	}
}

func TestProxyServesOnlyLoopback(t *testing.T) {
	newsroom{T: t, dir: t.TempDir()}.run("error.*not a loopback address", "proxy", "--listen", "0.0.0.0:0", "--memory-only")
}
