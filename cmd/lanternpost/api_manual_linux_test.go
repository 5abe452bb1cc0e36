package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestTheManualsCallsAnswerAcknowledgeAndDelete(t *testing.T) {
	d := newDesk(t)
	d.run("error.*no reply under that key", "inbox", "withdraw", d.stream, "--key", "none") // after which a call needs the present horizon
	api := testkit.Must(inbox.LoadConfig(filepath.Join(d.dir, "tips", inbox.ConfigFile))).API
	recipe := strings.ReplaceAll(codeBlock.FindStringSubmatch(manualPages(t)["docs/api.md"])[1], "127.0.0.1:7401", api)
	shell := exec.CommandContext(t.Context(), "sh", "-ec", "export no_proxy='*'\n"+recipe)
	shell.Dir = d.dir
	if output, err := shell.CombinedOutput(); err != nil || strings.Contains(string(output), `"error"`) {
		t.Fatalf("%v\n%s", err, output)
	}
	d.run("\nconsumers  desk\n", "inbox", "status")
	if left := d.run(".*Thank you.*", "inbox", "read", d.stream)[0]; strings.Contains(left, "hello") {
		t.Errorf("the stream still has\n%s", left)
	}
}
