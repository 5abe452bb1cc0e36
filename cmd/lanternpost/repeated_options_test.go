package main

import (
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/cli/sourcecmd"
	"lanternpost/internal/testkit"
)

func parseWords(line string) (*sourcecmd.Commands, error) {
	program := everyRole()
	_, err := program.Parser().Parse(strings.Fields(line))
	return program.Roles[0].(*sourcecmd.Commands), err
}

func TestNoOptionDropsAnEarlierValue(t *testing.T) {
	for line, option := range map[string]string{
		"send --for alice --for bob hello":           "--for",
		"send --for=bob hello --for=alice --for bob": "--for",
		"send -ia --invitation b hello":              "--invitation",
		"send --lock --lock=false hello":             "--lock",
		"forget --conversation a --conversation b":   "--conversation",
		"inbox init --address a:1 --api a --api b":   "--api",
		"inbox --dir a status --dir b":               "--dir",
		"relay init --no-entry --entry":              "--entry",
		"--log-level info version --log-level warn":  "--log-level",
	} {
		if _, err := parseWords(line); err == nil || !strings.Contains(err.Error(), option+" takes one value") {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestListsAndEqualValuesMayBeRepeated(t *testing.T) {
	cli := testkit.Must(parseWords("send --for alice --lock --bridge a -i x --for=alice --bridge b --lock --invitation ./x hello"))
	if *cli.Send.For != "alice" || !slices.Equal(cli.Send.Bridge, []string{"a", "b"}) {
		t.Errorf("got %+v", cli.Send)
	}
}
