package machine

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/authority/page"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/traffic"
)

// pagePatience is how long a view waits for an authority, which may be paused or cut off.
const pagePatience = time.Second

func patiently[T any](ctx context.Context, ask func(context.Context) T) T {
	ctx, cancel := context.WithTimeout(ctx, pagePatience)
	defer cancel()
	return ask(ctx)
}

// servePage serves the network page until the machine stops, if Config.Page asks for it.
func (m *Machine) servePage() error {
	if m.Page == "" {
		return nil
	}
	charter, err := m.Network.Charter()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", m.Page)
	if err != nil {
		return fmt.Errorf("the network page: %w", err)
	}
	m.PageURL, m.live = fmt.Sprintf("http://%s/", listener.Addr()), &live{}
	m.Logger.Info("serving the network page", "at", m.PageURL)

	names, mux := map[keys.ID]string{}, http.NewServeMux()
	for _, n := range m.Network.Nodes {
		if n.Kind == scenario.Relay || n.Kind == scenario.Authority {
			names[m.Network.Identity(n).ID()] = n.Name
		}
	}
	page.New(page.Config{
		Network: "testnet", Authorities: charter.Authorities(), Directory: m.Tracker, Archive: m.archived, Names: names,
		Explain: func(id keys.ID) directory.Standing {
			return patiently(m.ctx, func(ctx context.Context) directory.Standing {
				standing, _ := directory.Explain(ctx, charter.Authorities(), id) // which the page shows as no answer
				return standing
			})
		},
		Silent: func() []keys.ID {
			return patiently(m.ctx, func(ctx context.Context) []keys.ID { return directory.Silent(ctx, charter.Authorities()) })
		},
		Unlisted: func(text string) []directory.Sighting {
			return patiently(m.ctx, func(ctx context.Context) []directory.Sighting {
				return directory.FindUnlisted(ctx, charter.Authorities(), text)
			})
		},
		Agreement: func() page.Agreement {
			roll := patiently(m.ctx, charter.CallRoll)
			agreement := page.Agreement{Absent: roll.Absent()}
			for _, answer := range roll {
				agreement.Stalled = cmp.Or(agreement.Stalled, answer.Status.Stalled)
			}
			return agreement
		},
		Live: func() []page.Moment {
			m.mu.Lock()
			defer m.mu.Unlock()
			return slices.Clone(m.live.moments)
		},
	}).Routes(mux)
	server := &http.Server{Handler: mux, MaxHeaderBytes: 64 << 10, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute}
	context.AfterFunc(m.ctx, func() { _ = server.Close() })
	m.working.Go(func() { _ = server.Serve(listener) })

	if m.PlanDir == "" { // nothing will be played, so nothing else asks for samples
		for _, h := range m.ofKind(scenario.Relay) {
			m.working.Go(func() { // one each, since a paused relay stops taking orders
				for traffic.Sleep(m.ctx, sampleInterval) {
					h.tell(node.Order{Sample: new(node.Period(0))})
				}
			})
		}
	}
	return nil
}

// archived reads a consensus from the authorities' disks, so that the page adds
// nothing to their emulated links, and works through their faults.
func (m *Machine) archived(epoch uint64) (directory.Signed, error) {
	for _, h := range m.ofKind(scenario.Authority) {
		if cfg, err := authority.Load(filepath.Join(h.Disk, authority.ConfigFile)); err == nil {
			if signed, err := cfg.Archived(epoch); err == nil {
				return signed, nil
			}
		}
	}
	return directory.Signed{}, fs.ErrNotExist
}
