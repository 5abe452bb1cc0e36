package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"lanternpost/lab/scenario"
)

// prepare writes keys, the bandwidth file, and each node's torrc and launcher.
func (n *network) prepare() (err error) {
	if len(n.ofKind(scenario.Authority)) == 0 {
		return errors.New("the scenario has no authority") // tor would look for the public ones
	}
	if n.binDir, err = filepath.Abs(n.binDir); err != nil {
		return err
	}
	if n.noDelay {
		if err := n.buildNoDelayLibrary(); err != nil {
			return err
		}
	}
	servers := n.ofKind(scenario.Authority, scenario.Relay)
	errs := make([]error, len(servers))
	var making sync.WaitGroup
	for i, d := range servers {
		making.Go(func() { errs[i] = n.makeKeys(d) })
	}
	making.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}

	bandwidths := fmt.Appendf(nil, "%d\n", time.Now().Unix())
	for _, d := range servers {
		bandwidths = fmt.Appendf(bandwidths, "node_id=$%s bw=%d\n", d.fingerprint, n.weight(d))
	}
	errs = []error{os.WriteFile(n.bandwidthFile(), bandwidths, 0o644)}

	// Every relay must have published its descriptor before the vote.
	consensusAt := time.Now().Unix() + 12 + int64(len(n.nodes)/20)
	for _, d := range n.nodes {
		errs = append(errs,
			os.WriteFile(d.path("torrc"), []byte(n.torrc(d, consensusAt)), 0o644),
			os.WriteFile(d.path("resolv.conf"), []byte("nameserver 127.0.0.1\n"), 0o644),
			os.WriteFile(d.path("launch"), []byte(n.launcher(d, consensusAt)), 0o755))
	}
	return errors.Join(errs...)
}

func (n *network) bandwidthFile() string { return filepath.Join(n.workDir, "bandwidths") }

// launcher spares tor its long back-off after asking for a consensus too early:
// clients start once there is one, and relays get a SIGHUP, which makes them ask again.
func (n *network) launcher(d *node, consensusAt int64) string {
	script := "#!/bin/sh\n"
	wait := fmt.Sprintf("wait=$((%d - $(date +%%s)))\n", consensusAt+1)
	switch d.Kind {
	case scenario.Client:
		script += wait + "[ $wait -gt 0 ] && sleep $((wait + 2))\n"
	case scenario.Relay:
		script += wait + "[ $wait -gt 0 ] && (sleep $wait && kill -s HUP -- -$$) &\n"
	}
	if n.noDelay {
		script += "export LD_PRELOAD=" + shellQuote(n.noDelayLibrary()) + "\n"
	}
	return script + "exec " + shellQuote(filepath.Join(n.binDir, "tor")) + " --defaults-torrc /dev/null -f torrc\n"
}

func shellQuote(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }
