package machine

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
)

const foundingFile = "founding.json"

// founding says which network the disks in a founding's folder belong to.
type founding struct {
	FirstPort int    `json:"first_port"`
	Network   string `json:"network"` // a digest
}

func readFounding(dir string) (f founding, err error) {
	text, err := os.ReadFile(filepath.Join(dir, foundingFile))
	if err != nil {
		return f, err
	}
	return f, json.Unmarshal(text, &f)
}

// FoundingPort returns the first port of the network that was founded in a folder, or 0.
func (c Config) FoundingPort() int {
	if c.Founding == "" {
		return 0
	}
	saved, _ := readFounding(c.Founding) // Start reports a damaged file
	return saved.FirstPort
}

// claimFounding marks a new folder as this network's, and refuses another network's.
func (m *Machine) claimFounding(nodes []layout.Node) error {
	if m.Founding == "" {
		return nil
	}
	p := m.Plan
	servers := slices.DeleteFunc(slices.Clone(nodes), func(n layout.Node) bool { return n.Kind == scenario.Client })
	ours := founding{m.FirstPort, fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, p.Seed, p.Epoch, p.ProbeInterval, m.Index, servers)))}
	saved, err := readFounding(m.Founding)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		text, _ := json.Marshal(ours) // plain data
		return errors.Join(os.MkdirAll(m.Founding, 0o755), os.WriteFile(filepath.Join(m.Founding, foundingFile), text, 0o644))
	case err != nil:
		return fmt.Errorf("%s: %w", filepath.Join(m.Founding, foundingFile), err)
	case saved != ours:
		return fmt.Errorf("%s holds another network's founding: the seed, epoch, probe interval, servers and their addresses must be the same", m.Founding)
	}
	return nil
}
