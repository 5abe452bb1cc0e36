package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestATipFromTheSourcesProgramCrossesTheVolunteersRelays(t *testing.T) {
	t.Parallel()
	n, hostPort := newsroom{t, t.TempDir(), "network.toml"}, testkit.ServerAddress()
	do := func(want, line string, more ...string) []string {
		t.Helper()
		return n.run(want, append(strings.Fields(line), more...)...)
	}
	do("error.*`lanternpost-relay relay init`", "lanternpost-relay status")
	do("error.*`lanternpost-source send --invitation FILE`", "lanternpost-source replies")
	do("error.*unexpected argument inbox", "lanternpost-source inbox list")

	do("@", "inbox init --address", hostPort, "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	n.start("inbox", "run")
	do("Wrote", "authority init --address", testkit.ServerAddress(), "--peer-address", testkit.ServerAddress())
	do("has 1 authorities", "authority found member.toml --relays 6 --epoch 2s --private-network --shared-subnets --destination", hostPort)
	n.start("authority")
	for i := range 6 {
		file := fmt.Sprintf("relay%d/relay.toml", i)
		role := []string{"", "--no-entry", "--no-entry --exit --allow-private 127.0.0.1/32"}[i%3]
		advised := do("start it:(.*)", "lanternpost-relay relay init --network network.toml --bandwidth 10Mbit/s "+role, "-c", file, "--listen", testkit.ServerAddress())[1]
		settings := string(testkit.Must(os.ReadFile(filepath.Join(n.dir, file))))
		if !strings.Contains(advised, "lanternpost-relay relay run") || !strings.Contains(settings, "`lanternpost-relay relay check`") {
			t.Fatalf("it advises %s and writes %s", advised, settings)
		}
		n.start(strings.Fields(advised)...)
	}
	n.awaitOutput(1, "now names", "network-file")
	n.awaitBytes(0)
	do("Give", "reporter --dir alice init alice")
	do("Wrote", "inbox token add alice --out alice/inbox.token")
	do("Wrote", "inbox invite alice/alice.card")

	do("Sealing for alice.*Saved: your message", "lanternpost-source send --invitation invitation.txt", "The board knew.")
	stream := do(`\n(\w+) `, "reporter --dir alice list")[1]
	do("The board knew", "reporter --dir alice read", stream)
	do("Saved", "reporter --dir alice reply", stream, "Who else?")
	do("signed by alice.*Who else", "lanternpost-source replies --invitation invitation.txt")
	do("It is message 2", "send --invitation invitation.txt", "Both programs keep one conversation.")
	do("Erased", "lanternpost-source forget")
}

func TestAdviceToSourcesAndVolunteersNamesTheirProgram(t *testing.T) {
	theirs := regexp.MustCompile(`^internal/(cli/(source|relay)cmd|relay/relayd|page(/static)?)/[^/]+$`)
	fixedName := regexp.MustCompile(`(?m)^(?:[^/\n]|/[^/\n])*lanternpost (open|send|replies|invitation|lock|forget|proxy|relay|bridge|status)\b`) // outside a comment
	for name, text := range readTree(t, ".go", ".tmpl", ".html", ".js") {
		if theirs.MatchString(name) && !strings.HasSuffix(name, "_test.go") {
			for _, line := range fixedName.FindAllString(text, -1) {
				t.Errorf("%s should use program.Command in: %s", name, line)
			}
		}
	}
}
