package main

import (
	"strings"
	"testing"
)

func TestAFolderIsAnchoredWithoutStatx(t *testing.T) {
	t.Parallel()
	for _, refusal := range []string{"ENOSYS", "EPERM"} {
		for _, command := range [][]string{
			{"inbox", "init", "--address", "inbox.test:1"},
			{"authority", "init", "--address", "127.0.0.1:1", "--peer-address", "127.0.0.1:2", "--bandwidth", "100Mbit/s"},
		} {
			n := newsroom{T: t, dir: t.TempDir()}
			output, trace, err := n.straced([]string{"-e", "trace=statx", "-e", "inject=statx:error=" + refusal}, command...)
			if err != nil || !strings.Contains(trace, "INJECTED") {
				t.Errorf("with %s it ended with %v: %s%s", refusal, err, output, trace)
			}
		}
	}
}
