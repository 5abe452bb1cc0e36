package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lanternpost/lab/scenario"
)

// inspect checks, with the streams open, that Tor is set up as intended.
func (n *network) inspect() error {
	client := n.ofKind(scenario.Client)[0]
	version, err := getInfo(client, "version")
	if err != nil {
		return err
	}
	fmt.Println("tor", version[0])
	return errors.Join(n.inspectConsensus(client), n.inspectCircuits())
}

var (
	consensusEntry  = regexp.MustCompile(`(?m)^r (\S+) .*\n(?:.*\n)*?s (.*)\n(?:.*\n)*?w Bandwidth=(\d+)`)
	positionWeights = regexp.MustCompile(`\bW(gg|gd|mg|mm|me|md|ee|ed)=\d+`)
)

// inspectConsensus checks the flags and weights that a client holds against hosts.csv.
func (n *network) inspectConsensus(client *node) error {
	consensus, err := os.ReadFile(client.path("cached-microdesc-consensus"))
	if err != nil {
		return err
	}
	type entry struct {
		guard, exit, fast, stable bool
		weight                    int
	}
	listed := map[string]entry{}
	for _, match := range consensusEntry.FindAllStringSubmatch(string(consensus), -1) {
		has := func(flag string) bool { return slices.Contains(strings.Fields(match[2]), flag) }
		weight, _ := strconv.Atoi(match[3])
		listed[match[1]] = entry{has("Guard"), has("Exit"), has("Fast"), has("Stable"), weight}
	}
	relays := n.ofKind(scenario.Relay)
	for _, r := range relays {
		if want := (entry{r.Entry, r.Exit, n.weight(r) > 1, true, n.weight(r)}); listed[r.nickname] != want {
			return fmt.Errorf("%s is in the consensus as %+v, want %+v", r.Name, listed[r.nickname], want)
		}
	}
	weights := positionWeights.FindAllString(string(consensus), -1)
	if len(weights) == 0 {
		return errors.New("the consensus has no position weights")
	}
	fmt.Printf("consensus: all %d relays have the intended flags and weights; %s\n", len(relays), strings.Join(weights, " "))
	return nil
}

// inspectCircuits counts the open streams by the kind of circuit that they are on.
func (n *network) inspectCircuits() error {
	var nicknames []string
	for _, a := range n.ofKind(scenario.Authority) {
		nicknames = append(nicknames, a.nickname)
	}
	authority := regexp.MustCompile(`~(` + strings.Join(nicknames, "|") + `)\b`)

	var streams, onConflux, viaAuthority int
	for _, client := range n.ofKind(scenario.Client) {
		circuits, err := circuitsOfStreams(client)
		if err != nil {
			return err
		}
		for _, circuit := range circuits {
			streams++
			if strings.Contains(circuit, "PURPOSE=CONFLUX_LINKED") {
				onConflux++
			}
			if authority.MatchString(circuit) {
				viaAuthority++
			}
		}
	}
	fmt.Printf("streams: %d open, %d on linked conflux sets, %d through an authority\n", streams, onConflux, viaAuthority)
	if viaAuthority > 0 {
		return errors.New("an authority carries user traffic")
	}
	return nil
}

// circuitsOfStreams returns, for each of a client's user streams, its circuit's status line.
func circuitsOfStreams(client *node) ([]string, error) {
	streams, err := getInfo(client, "stream-status")
	if err != nil {
		return nil, err
	}
	circuits, err := getInfo(client, "circuit-status")
	if err != nil {
		return nil, err
	}
	byID := map[string]string{}
	for _, line := range circuits {
		id, _, _ := strings.Cut(line, " ")
		byID[id] = line
	}
	var found []string
	for _, line := range streams {
		// The fields are stream, state, circuit and target.
		if f := strings.Fields(line); len(f) >= 4 && f[1] == "SUCCEEDED" && !strings.Contains(byID[f[2]], "ONEHOP_TUNNEL") {
			found = append(found, byID[f[2]])
		}
	}
	return found, nil
}
