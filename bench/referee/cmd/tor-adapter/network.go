package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"lanternpost/lab/scenario"
)

const (
	orPort  = 9001
	dirPort = 9030
)

type network struct {
	settings
	workDir string
	nodes   []*node
}

// node is a host that runs tor.
type node struct {
	scenario.Member
	nickname    string
	dir         string
	fingerprint string // of its relay identity
	v3Identity  string // of its authority identity
}

func newNetwork(s settings, workDir string, members []scenario.Member) *network {
	n := &network{settings: s, workDir: workDir}
	for i, m := range members {
		if m.Kind != scenario.Destination {
			n.nodes = append(n.nodes, &node{Member: m, nickname: fmt.Sprintf("host%d", i), dir: filepath.Join(workDir, m.Name)})
		}
	}
	return n
}

func (n *network) ofKind(kinds ...scenario.Kind) []*node {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(d *node) bool { return !slices.Contains(kinds, d.Kind) })
}

// weight is a node's entry in the bandwidth file: its true capacity in kB/s. A
// weight of 1 also costs a node the Fast flag, which keeps users' circuits off it.
func (n *network) weight(d *node) int {
	if d.Kind == scenario.Authority || d.Mbit < n.skipBelow {
		return 1
	}
	return int(d.Mbit * 1000 / 8)
}

func (d *node) path(name string) string { return filepath.Join(d.dir, name) }
