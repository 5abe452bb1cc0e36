package main

import (
	"bufio"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestCommandsSayThatTheyWaitForTheInbox(t *testing.T) {
	t.Parallel()
	for want, args := range map[string][]string{`{"event":"saved","message":2}` + "\n": {"send", "--json", "more"}, "": {"replies", "--json"}} {
		n, address, restart := ownInbox(t)
		n.run("Saved", "send", "--to", address, "tip")
		var output strings.Builder
		command := n.command(args...)
		notices := bufio.NewScanner(testkit.Must(command.StderrPipe()))
		command.Stdout = &output
		restart(func() {
			for n.check(command.Start()); !strings.HasPrefix(notices.Text(), "Still waiting for the inbox to answer"); {
				if !notices.Scan() {
					t.Fatalf("%q never said so", args)
				}
			}
		})
		if err := command.Wait(); err != nil || output.String() != want {
			t.Errorf("%q printed %q: %v", args, &output, err)
		}
	}
}
