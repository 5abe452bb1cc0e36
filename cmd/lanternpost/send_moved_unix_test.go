//go:build unix

package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestASendThatIsRepeatedFromAMovedFolder(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	for name, c := range map[string]struct {
		move    func(from, to string) error
		printed string
		arrives []string
	}{
		"delivers once":           {os.Rename, "^An earlier run.*big: [1-9].*Saved: big", []string{"tip", "small", "big"}},
		"but a copy is a new one": {func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }, "may arrive twice.*Saved: big", []string{"tip", "small", "tip", "small", "big"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTips(t, network)
			p.check(os.Mkdir(filepath.Join(p.dir, "old"), 0o700))
			p.write("old/small", []byte("x"))
			p.write("old/big", testkit.Random(2<<20))
			p.startStalled("send", "--to", p.address, "tip", "--file", "old/small", "--file", "old/big")()
			p.check(c.move(filepath.Join(p.dir, "old"), filepath.Join(p.dir, "new")))
			p.run(c.printed, "send", "tip", "--file", "new/small", "--file", "new/big")
			p.expect(c.arrives...)
		})
	}
}
