package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestASendThatIsRepeatedFromAnotherFolderDeliversOnce(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, move := range map[string]func(from, to string) error{
		"moved":  os.Rename,
		"copied": func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newTips(t, network)
			p.check(os.Mkdir(filepath.Join(p.dir, "old"), 0o700))
			p.write("old/small", []byte("x"))
			p.write("old/big", testkit.Random(2<<20))
			p.startStalled("send", "--key", "k", "--to", p.address, "tip", "--file", "old/small", "--file", "old/big")()
			p.check(move(filepath.Join(p.dir, "old"), filepath.Join(p.dir, "new")))
			p.run("big: [1-9].*Saved: big", "send", "--key", "k", "tip", "--file", "new/small", "--file", "new/big")
			p.expect("tip", "small", "big")
		})
	}
}
