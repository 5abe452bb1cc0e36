package main

import (
	"strings"
	"testing"
)

func TestRepliesSavesOnlyAChosenFile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	for _, name := range []string{"left", "chosen"} {
		r.write(name, []byte(name))
		r.run("is saved", "inbox", "reply", r.stream, "--file", name)
	}
	code := r.run(`left.*Reply (\w{8}):.*chosen`, "replies")[1]
	r.fails("needs --into", "replies", "--only", code)
	r.fails("reply 12345678 was not saved: the inbox has no such file. Check the code", "replies", "--into", "in", "--only", "12345678")
	r.run(`^Reply \w{8}:\n[^\n]*chosen\n  Saved as \S+chosen\n\n$`, "replies", "--into", "in", "--only", strings.ToUpper(code))
	r.run(`^Reply \w{8}:\n[^\n]*left\n  Saved as \S+left\n\n$`, "replies", "--into", "in")
}
