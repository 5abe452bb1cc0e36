package testnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/machine"
)

const (
	rosterVersion = 1
	statusLimit   = 3 * time.Second
)

// Status describes a standing network. It is saved without what only the moment can tell.
type Status struct {
	Version int          `json:"version"`
	PID     int          `json:"pid"`
	Network string       `json:"network_file"`
	Inbox   string       `json:"inbox"`
	Page    string       `json:"page"`
	Epoch   uint64       `json:"epoch"` // 0 if no authority answers
	Hosts   []HostStatus `json:"hosts"`
}

// HostStatus is one process of a standing network.
type HostStatus struct {
	Name    string         `json:"name"`
	Kind    scenario.Kind  `json:"kind"`
	ID      keys.ID        `json:"id"`
	Address netip.AddrPort `json:"address"`
	Region  string         `json:"region"`
	Mbit    float64        `json:"mbit"`
	Dir     string         `json:"dir"`
	PID     int            `json:"pid"`

	Up bool `json:"up"`
	// Position is "entry" or "exit" for a relay with weight there, "middle" for any other listed one.
	Position     string  `json:"position,omitempty"`
	Tier         int     `json:"tier,omitempty"` // from 1, for a relay with weight as a middle
	MeasuredMbit float64 `json:"measured_mbit,omitempty"`
}

func newRoster(m *machine.Machine) Status {
	s := Status{Version: rosterVersion, PID: os.Getpid(), Network: m.NetworkFile(), Page: m.PageURL, Inbox: m.Atlas.Inboxes[m.Plan.OfKind(scenario.Destination)[0]]}
	pids := m.PIDs()
	for i, n := range m.Network.Nodes {
		if pid, runs := pids[i]; runs {
			s.Hosts = append(s.Hosts, HostStatus{
				Name: n.Name, Kind: n.Kind, ID: m.Network.Identity(n).ID(), Address: n.Addr, Region: n.Region, Mbit: n.Mbit, Dir: m.Disk(i), PID: pid,
			})
		}
	}
	return s
}

func readRoster(dir string) (*Status, error) {
	if !running(dir) {
		return nil, fmt.Errorf("%w in %s", ErrDown, dir)
	}
	text, err := os.ReadFile(filepath.Join(dir, rosterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the testnet in %s is still starting", dir)
	} else if err != nil {
		return nil, err
	}
	s := &Status{}
	if err := json.Unmarshal(text, s); err != nil || s.Version != rosterVersion || s.PID <= 0 {
		return nil, fmt.Errorf("%s is not of version %d", filepath.Join(dir, rosterFile), rosterVersion)
	}
	return s, nil
}

// ReadStatus asks after the network that runs from dir.
func ReadStatus(ctx context.Context, dir string) (*Status, error) {
	s, err := readRoster(dir)
	if err != nil {
		return nil, err
	}
	doc, err := fetchConsensus(ctx, s.Network)
	if err != nil {
		return nil, err
	}
	s.Epoch = doc.Epoch
	for i := range s.Hosts {
		h := &s.Hosts[i]
		h.Up = syscall.Kill(h.PID, 0) == nil
		if r := doc.Lookup(h.ID); r != nil {
			h.Position, h.MeasuredMbit = consensus.MiddleOnly.String(), float64(r.CapacityKbit)/1000
			if r.EndWeight > 0 {
				h.Position = r.Side.String()
			}
			if r.MiddleWeight > 0 {
				h.Tier = int(r.Tier) + 1
			}
		}
	}
	return s, nil
}

// fetchConsensus returns an empty document if no authority answers in time.
func fetchConsensus(ctx context.Context, networkFile string) (*consensus.Document, error) {
	authorities, err := network.Load(networkFile)
	if err != nil {
		return nil, err
	}
	tracker, err := directory.NewTracker(directory.TrackerConfig{Authorities: authorities})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	go func() { _ = tracker.Run(ctx) }()
	doc, _ := tracker.Wait(ctx)
	return cmp.Or(doc, &consensus.Document{}), nil
}

// Print writes the status as a table.
func (s *Status) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "host\tpid\taddress\tregion\tMbit/s\tmeasured\tposition\ttier")
	for _, h := range s.Hosts {
		pid, listing := "down", "\t\t"
		if h.Up {
			pid = fmt.Sprint(h.PID)
		}
		if h.Position != "" {
			listing = fmt.Sprintf("%.1f\t%s\t%s", h.MeasuredMbit, h.Position, []string{"-", "1", "2", "3", "4"}[h.Tier])
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%s\t%g\t%s\n", h.Name, pid, h.Address, h.Region, h.Mbit, listing)
	}
	epoch := "no authority answers"
	if s.Epoch > 0 {
		epoch = fmt.Sprint(s.Epoch)
	}
	fmt.Fprintf(table, "\nepoch:\t%s\nnetwork:\t%s\ninbox:\t%s\npage:\t%s\n", epoch, s.Network, s.Inbox, s.Page)
	return table.Flush()
}
