package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestALockedReportersKeyNeedsItsPassphrase(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	do := func(want, line string) { t.Helper(); n.run(want, strings.Fields(line)...) }
	read := func(name string) string { return string(testkit.Must(os.ReadFile(filepath.Join(n.dir, name)))) }
	n.check(os.WriteFile(filepath.Join(n.dir, "first"), []byte("\ufefffive words that are random\r\n"), 0o600))
	n.check(os.WriteFile(filepath.Join(n.dir, "second"), []byte("other words"), 0o600))

	do("alice.card", "reporter --passphrase-file first init alice")
	card := read("alice.card")
	if strings.Contains(read("reporter.key"), "AGE-SECRET") {
		t.Error("the key is not locked")
	}
	do("error.*--passphrase-file", "reporter list")
	do("error.*passphrase is wrong", "reporter --passphrase-file second lock --remove")
	do("is locked", "reporter --passphrase-file first lock --new-passphrase-file second")
	do("error.*passphrase is wrong", "reporter --passphrase-file first init alice")
	do("needs no passphrase", "reporter --passphrase-file second lock --remove")
	if do("alice.card", "reporter init alice"); read("alice.card") != card {
		t.Error("the key has changed")
	}

	do("error.*masthead init", "reporter masthead sign alice.card")
	do("newsroom.key", "reporter --passphrase-file first masthead init")
	do("newsroom.key is locked", "reporter --passphrase-file first lock --newsroom --new-passphrase-file second")
	do("error.*passphrase is wrong", "reporter --passphrase-file first masthead sign alice.card")
	do("error.*needs a reporter", "reporter --passphrase-file second masthead sign")
	do("reporters alice.*inbox masthead", "reporter --passphrase-file second masthead sign alice.card")
}

func TestUsingAKeyErasesWhatAKilledLockLeft(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.check(os.WriteFile(filepath.Join(n.dir, "words"), []byte("five words"), 0o600))
	n.run("alice.card", "reporter", "init", "alice")
	output, _, err := n.straced([]string{"-P", n.dir, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"}, "reporter", "--passphrase-file", "words", "lock")
	if err == nil || !strings.Contains(output, "the passphrase has changed") {
		t.Errorf("it ended with %v: %s", err, output)
	}
	leftovers := func() []string { return testkit.Must(filepath.Glob(filepath.Join(n.dir, ".*.unfinished"))) }
	before := leftovers()
	n.run("alice.card", "reporter", "--passphrase-file", "words", "init", "alice")
	if before == nil || leftovers() != nil {
		t.Errorf("the failure left %q, and %q is still there", before, leftovers())
	}
}
