package relayd

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/tcp"
)

const (
	exitCheckEvery = 30 * time.Second
	// Names are looked up again this often while they all resolve.
	lookupEvery = 10 * time.Minute
	// maxFailures connections may fail in a row before the operator is told.
	maxFailures = 5
)

// problem is something that an operator can mend. Only its cause may be logged, since the advice can name a destination.
type problem struct{ cause, advice string }

func sentences(problems []problem) (list []string) {
	for _, p := range problems {
		list = append(list, p.cause+"; "+p.advice)
	}
	return list
}

const causeLookup = "this exit cannot look up destinations' names"

type lookupFunc = func(ctx context.Context, network, host string) ([]netip.Addr, error)

// destinationProblems says which of the consensus's destinations an exit could not serve. It connects to none.
func destinationProblems(ctx context.Context, doc *consensus.Document, id keys.ID, allowed []netip.Prefix, lookup lookupFunc) []problem {
	const parallelLookups, mostNamed = 8, 8
	var published []netip.AddrPort
	if self := doc.Lookup(id); self != nil {
		published = []netip.AddrPort{self.Addr, self.Addr6}
	}
	own, _ := relay.OwnAddresses(published...)
	found := make([]problem, len(doc.Destinations))
	var looking errgroup.Group
	looking.SetLimit(parallelLookups)
	for i, destination := range doc.Destinations {
		looking.Go(func() error {
			found[i] = destinationProblem(ctx, destination, own, allowed, lookup)
			return nil
		})
	}
	_ = looking.Wait()
	var problems []problem
	for _, p := range found {
		if p.cause != "" && !slices.Contains(problems, p) && len(problems) < mostNamed {
			problems = append(problems, p)
		}
	}
	return problems
}

func destinationProblem(ctx context.Context, destination string, own []netip.Addr, allowed []netip.Prefix, lookup lookupFunc) problem {
	host, _, err := net.SplitHostPort(destination)
	if err != nil || host == "*" {
		return problem{}
	}
	prefix, err := netip.ParsePrefix(host)
	addrs := []netip.Addr{prefix.Addr()}
	if err == nil || isAddrPort(destination) {
		own = nil // it serves the rest of a prefix, and a service that is named exactly
	}
	if err != nil {
		addrs, err = lookup(ctx, "ip", host)
		if err != nil || len(addrs) == 0 {
			return problem{causeLookup, fmt.Sprintf("%q does not resolve here, so check this machine's resolver", host)}
		}
		prefix = netip.PrefixFrom(addrs[0].Unmap(), addrs[0].Unmap().BitLen())
	}
	if slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return relay.MayConnect(addr, own, allowed) }) {
		return problem{}
	}
	return problem{"this exit refuses a destination at a private address or one of its own",
		fmt.Sprintf("to serve %q, add \"%v\" to allow_private and restart", host, prefix)}
}

func isAddrPort(text string) bool {
	_, err := netip.ParseAddrPort(text)
	return err == nil
}

// exitWatch is what an exit has found wrong with itself.
type exitWatch struct {
	mu    sync.Mutex
	found []problem
}

func (w *exitWatch) problems() []problem {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.found
}

// set returns the causes that are new.
func (w *exitWatch) set(found []problem) (causes []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range found {
		if !slices.Contains(causes, p.cause) && !slices.ContainsFunc(w.found, func(old problem) bool { return old.cause == p.cause }) {
			causes = append(causes, p.cause)
		}
	}
	w.found = found
	return causes
}

// failures follows an exit's connections since the last that worked.
type failures struct{ sinceWorked relay.Destinations }

func (f *failures) problems(totals relay.Destinations) []problem {
	if totals.Connected != f.sinceWorked.Connected || totals.LookupFailed < f.sinceWorked.LookupFailed || totals.Unreachable < f.sinceWorked.Unreachable {
		f.sinceWorked = totals
	}
	switch {
	case totals.LookupFailed-f.sinceWorked.LookupFailed >= maxFailures:
		return []problem{{causeLookup, "its latest look-ups all failed, so check this machine's resolver"}}
	case totals.Unreachable-f.sinceWorked.Unreachable >= maxFailures:
		return []problem{{"this exit's latest connections all failed", "unless the destination is down, check that the firewall lets TCP out"}}
	}
	return nil
}

// watchExit tells the operator of an exit that cannot serve its destinations.
func (d *daemon) watchExit(ctx context.Context, allowed []netip.Prefix) {
	var (
		connections  failures
		destinations []string
		static       []problem
		lookedUpAt   time.Time
	)
	for ctx.Err() == nil {
		changed, doc := d.tracker.Changed(), d.tracker.Current()
		totals := d.status().Relay.Destinations
		due := time.Since(lookedUpAt) > lookupEvery || len(static) > 0 && time.Since(lookedUpAt) >= exitCheckEvery
		if doc != nil && (due || !slices.Equal(doc.Destinations, destinations)) {
			looking, cancel := context.WithTimeout(ctx, exitCheckEvery)
			static = destinationProblems(looking, doc, d.identity.ID(), allowed, tcp.LookUp)
			cancel()
			destinations, lookedUpAt = doc.Destinations, time.Now()
		}
		for _, cause := range d.exit.set(slices.Concat(static, connections.problems(totals))) {
			if ctx.Err() == nil {
				d.log.Warn(cause + "; " + program.Command("status") + " says what to do")
			}
		}
		select {
		case <-changed:
		case <-time.After(exitCheckEvery):
		case <-ctx.Done():
		}
	}
}
