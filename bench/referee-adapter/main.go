// Referee-adapter plugs Lanternpost into the referee. See ../referee/README.md.
package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
)

const port = 9030

var commands = map[scenario.Kind]string{
	scenario.Authority: "authority --config " + authority.ConfigFile,
	scenario.Relay:     "relay run --config " + layout.RelayFile,
	scenario.Client:    "proxy --gateway --listen 127.0.0.1:9050 --state-dir state --network " + layout.NetworkFile,
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("referee-adapter: ")
	verbs := map[string]func(string, []layout.Node) error{"prepare": prepare, "inspect": inspect}
	if len(os.Args) != 3 || verbs[os.Args[1]] == nil {
		log.Fatal("usage: referee-adapter prepare|inspect WORKDIR")
	}
	members, err := scenario.ReadRoster(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	var nodes []layout.Node
	for _, m := range members {
		nodes = append(nodes, layout.Node{Host: m.Host, Addr: netip.AddrPortFrom(m.Address, port)})
	}
	if err := verbs[os.Args[1]](os.Args[2], nodes); err != nil {
		log.Fatal(err)
	}
}

// prepare writes every host's keys, configuration and launcher.
func prepare(workDir string, nodes []layout.Node) error {
	program, err := exec.LookPath("lanternpost")
	if err != nil {
		return err
	}
	private := layout.New(rand.Uint64(), nodes, time.Hour)
	for _, node := range nodes {
		if node.Kind == scenario.Destination {
			private.Allow(node.Addr.Addr(), "*")
		}
	}
	for _, node := range nodes {
		if node.Kind == scenario.Destination {
			continue // the referee's own sink listens there
		}
		dir := filepath.Join(workDir, node.Name)
		if err := private.Write(dir, node); err != nil {
			return err
		}
		launcher := fmt.Appendf(nil, "#!/bin/sh\nexec '%s' %s\n", strings.ReplaceAll(program, "'", `'\''`), commands[node.Kind])
		if err := os.WriteFile(filepath.Join(dir, "launch"), launcher, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// inspect describes the consensus that the first client host has saved.
func inspect(workDir string, nodes []layout.Node) error {
	client := slices.IndexFunc(nodes, func(n layout.Node) bool { return n.Kind == scenario.Client })
	if client < 0 {
		return errors.New("the scenario has no client host")
	}
	dir := filepath.Join(workDir, nodes[client].Name)
	authorities, err := network.Load(filepath.Join(dir, layout.NetworkFile))
	if err != nil {
		return err
	}
	saved, err := directory.NewTracker(directory.TrackerConfig{Authorities: authorities, StateDir: filepath.Join(dir, "state")})
	if err != nil {
		return err
	}
	doc := saved.Current()
	if doc == nil {
		return fmt.Errorf("%s has saved no consensus", nodes[client].Name)
	}
	census := layout.TakeCensus(doc, nodes)
	fmt.Println(census)
	if census.Listed < census.Relays {
		return errors.New("some relays are not listed")
	}
	return nil
}
