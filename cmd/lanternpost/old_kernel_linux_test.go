package main

import (
	"strings"
	"testing"
)

func TestAnInboxNeedsNoStatx(t *testing.T) {
	t.Parallel()
	for _, refusal := range []string{"ENOSYS", "EPERM"} {
		n := newsroom{T: t, dir: t.TempDir()}
		output, trace, err := n.straced([]string{"-e", "trace=statx", "-e", "inject=statx:error=" + refusal}, "inbox", "init", "--address", "inbox.test:1")
		if err != nil || !strings.Contains(trace, "INJECTED") {
			t.Errorf("with %s it ended with %v: %s%s", refusal, err, output, trace)
		}
	}
}
