package relayd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/quota"
	"lanternpost/internal/transport/tcp"
)

// report is labelled lines for a terminal.
type report struct{ strings.Builder }

func (r *report) line(label, format string, args ...any) {
	fmt.Fprintf(r, "%-11s %s\n", label, fmt.Sprintf(format, args...))
}

// Check reads all that a relay would at start, and returns the effective values.
func Check(ctx context.Context, cfg Config) (string, error) {
	s, err := prepare(cfg)
	if err != nil {
		return "", err
	}
	authorities, doc := s.follow(ctx, cfg)
	var r report
	r.line("relay", "%v", s.identity.ID())
	r.line("network", "%d authorities", len(authorities))
	r.line("offers", "%s", offers(cfg))
	r.line("listen", "%s, UDP%s", cfg.Listen, choose(cfg.Entry, " and TCP", ""))
	bound, _ := parseListen(cfg.Listen)
	if address, err := findAddress(ctx, cfg.Address, bound, authorities); err != nil {
		s.warnings = append(s.warnings, fmt.Sprintf("no address to publish yet: %v", err))
	} else {
		r.line("address", "%s", strings.TrimSpace(address.String()+" "+cfg.Address6))
		s.warnings = append(s.warnings, addressProblems(cfg, address)...)
	}
	s.warnings = append(s.warnings, checkNetwork(ctx, cfg, s.identity.ID(), authorities, doc)...)
	r.line("bandwidth", "%v each way, IP headers included", cfg.Bandwidth)
	if cfg.Quota.Monthly > 0 {
		now := time.Now()
		s.ledger.Advance(cfg.Quota, now)
		plan := cfg.Quota.Plan(s.ledger.Usage, now, int64(cfg.Bandwidth))
		r.line("quota", "%s", describeQuota(cfg, plan.Rate, plan.ResetAt))
	}
	r.line("memory", "%v", config.Size(s.limits.memory))
	if s.family != nil {
		r.line("family", "%v", s.family.ID())
	}
	if len(cfg.AllowPrivate) > 0 {
		r.line("private", "%v allowed as destinations", cfg.AllowPrivate)
	}
	r.line("drain", "%v at most", cfg.Drain)
	r.line("metrics", "%s", cmp.Or(cfg.Metrics, "off"))
	for _, warning := range s.warnings {
		r.line("warning", "%s", warning)
	}
	return r.String(), nil
}

// follow returns the authorities that a running relay would follow, and their consensus, which may be nil. It saves nothing.
func (s setup) follow(ctx context.Context, cfg Config) ([]consensus.Authority, *consensus.Document) {
	from := directory.TrackerConfig{Authorities: s.network.Authorities, Epoch: s.network.Epoch, StateDir: cfg.StateDir}
	if saved, err := directory.NewTracker(from); err == nil && saved.Current() != nil {
		saved.CheckAddresses(ctx)
		from.Authorities, from.Epoch = saved.Authorities(), saved.Current().Epoch
	}
	from.StateDir, from.Entries, from.LastResort = "", s.network.Entries, DialEntry
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // there may be no consensus yet
	defer cancel()
	if asked, doc, err := directory.Ask(ctx, from); err == nil {
		return asked.Authorities(), doc
	}
	return from.Authorities, nil
}

// checkNetwork asks the authorities what a relay would learn from them once it runs.
func checkNetwork(ctx context.Context, cfg Config, id keys.ID, authorities []consensus.Authority, doc *consensus.Document) []string {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	warnings := directory.NetworkProblems(ctx, authorities)
	if cfg.Exit && doc != nil {
		warnings = append(warnings, sentences(destinationProblems(ctx, doc, id, cfg.AllowPrivate, tcp.LookUp))...)
	}
	return warnings
}

func offers(cfg Config) string {
	if cfg.Entry && cfg.Exit {
		return "middle, and entry or exit"
	}
	return "middle" + choose(cfg.Entry, " and entry", "") + choose(cfg.Exit, " and exit", "")
}

func choose(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

func describeQuota(cfg Config, rate int64, reset time.Time) string {
	return fmt.Sprintf("%v (%s), paced at %v until %s",
		cfg.Quota.Monthly, cfg.Quota.Count, config.Rate(rate), formatTime(reset))
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

// Explain answers "why do I get no traffic?", from the running relay and the
// authorities. It returns an error, with the report, unless the relay is running and listed.
func Explain(ctx context.Context, cfg Config) (string, error) {
	s, err := prepare(cfg)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	authorities, _ := s.follow(ctx, cfg)
	f := findings{cfg: cfg, authorities: len(authorities)}
	var asking sync.WaitGroup
	asking.Go(func() { f.local, f.localErr = ReadStatus(ctx, cfg) })
	asking.Go(func() { f.standing, f.standingErr = directory.Explain(ctx, authorities, s.identity.ID()) })
	asking.Go(func() { f.network = directory.NetworkProblems(ctx, authorities) })
	asking.Wait()

	var r report
	r.line("relay", "%v", s.identity.ID())
	f.describeLocal(&r)
	f.describeStanding(&r)
	for _, problem := range f.problems() {
		r.line("problem", "%s", problem)
	}
	verdict, serving := f.verdict()
	fmt.Fprintf(&r, "\n%s\n", verdict)
	if !serving {
		err = errors.New("the relay is not in service")
	}
	return r.String(), err
}

type findings struct {
	cfg                   Config
	authorities           int
	local                 Status
	standing              directory.Standing
	network               []string
	localErr, standingErr error
}

// listedElsewhere reports whether the consensus names another address than the one that this process publishes.
func (f findings) listedElsewhere() bool {
	listed, own := f.standing.Address, f.local.Address
	return listed.IsValid() && own.IsValid() && listed != netip.AddrPortFrom(own.Addr().Unmap().WithZone(""), own.Port())
}

// problems are what makes the relay less useful than it could be, each with what to do.
func (f findings) problems() []string {
	problems := slices.Concat(f.network, f.standing.Faults, f.local.Problems)
	if f.local.Address.IsValid() && f.standing.Reachable == 0 {
		problems = append(problems, addressProblems(f.cfg, f.local.Address)...)
	}
	if side := f.standing.Side; side == consensus.Entry && f.cfg.Exit && !f.cfg.Entry || side == consensus.Exit && f.cfg.Entry && !f.cfg.Exit {
		problems = append(problems, fmt.Sprintf("this identity is an %v for life, and no longer offers that; offer it again, or make a new relay for the other side", side))
	}
	if s := f.standing; s.Reachable > 0 && s.Reachable <= consensus.Faulty(f.authorities) && s.Answered >= consensus.Quorum(f.authorities) {
		problems = append(problems, fmt.Sprintf("only %d of the %d authorities reach it; open its UDP port to every address", s.Reachable, f.authorities))
	}
	if f.local.Relay.Overloaded {
		problems = append(problems, "it is refusing new circuits for load; if this lasts, lower `bandwidth` to what the line and the CPU carry, or raise `memory`")
	}
	return problems
}

func (f findings) describeLocal(r *report) {
	if f.localErr != nil {
		r.line("state", "%v", f.localErr)
		return
	}
	r.line("state", "%s, capped at %v", f.local.State, config.Rate(f.local.Bandwidth))
	if f.local.Address.IsValid() {
		r.line("address", "%v", f.local.Address)
	}
	r.line("traffic", "%v in and %v out since the start; %d circuits open",
		config.Size(f.local.Relay.BytesIn), config.Size(f.local.Relay.BytesOut), f.local.Relay.EntryCircuits+f.local.Relay.MiddleLegs+f.local.Relay.ExitCircuits)
	if f.cfg.Quota.Monthly > 0 {
		r.line("quota", "%v used of %s", config.Size(f.local.QuotaUsed), describeQuota(f.cfg, f.local.Bandwidth, f.local.QuotaReset))
	}
	if f.local.Epoch == 0 || f.local.Stale {
		r.line("consensus", "%s %s", choose(f.local.Stale, "overdue:", "none yet:"), cmp.Or(f.local.DirectoryProblem, "still asking"))
	}
}

func (f findings) describeStanding(r *report) {
	if f.standingErr != nil {
		r.line("reachable", "unknown: %v", f.standingErr)
		return
	}
	s := f.standing
	kbit := func(n uint32) config.Rate { return config.Rate(n) * 1000 }
	r.line("reachable", "%s, by %d of %d authorities (%d answered)", choose(s.Reachable > 0, "yes", "no"), s.Reachable, f.authorities, s.Answered)
	if s.MeasuredKbit > 0 && s.Measured <= consensus.Faulty(f.authorities) { // a restart or an outage has cost them their readings
		r.line("measured", "%v in an earlier epoch; %d of %d authorities have a reading now", kbit(s.MeasuredKbit), s.Measured, f.authorities)
	} else {
		r.line("measured", "%s, by %d of %d authorities", choose(s.MeasuredKbit > 0, kbit(s.MeasuredKbit).String(), "not yet"), s.Measured, f.authorities)
	}
	if !s.Listed {
		r.line("listed", "no")
		return
	}
	positions := choose(s.Side == consensus.MiddleOnly || s.MiddleOnly != "", "middle", s.Side.String()+choose(s.EndOnly, "", " and middle"))
	r.line("listed", "%s, in epoch %d, as %s", choose(f.listedElsewhere(), "only at "+s.Address.String(), "yes"), s.Epoch, positions)
	if s.MiddleOnly != "" {
		r.line("middle only", "%s", s.MiddleOnly)
	}
	r.line("weight", "%v, of a full %v", kbit(s.Weight), kbit(s.FullWeight))
	r.line("held by", "%s", cmp.Or(s.HeldBy, "nothing"))
	if s.EpochsToFull > 0 {
		r.line("full", "in %d epochs, about %s", s.EpochsToFull, formatTime(s.FullAt))
	}
}

// verdict names the first thing in the way, and what to do about it.
func (f findings) verdict() (text string, serving bool) {
	s := f.standing
	switch {
	case errors.Is(f.localErr, ErrNotRunning):
		return "Start the relay with " + program.Command("relay run") + ".", false
	case errors.Is(f.localErr, errNoAnswer):
		return `If the relay's log says "too many open files", raise that limit, for the relay or the whole machine. Otherwise it is starting, paused or hung.`, false
	case f.localErr == nil && f.local.QuotaPhase == quota.Unrecorded.String():
		return "The relay cannot record its use of the quota, and has paused. Free some space in " + f.cfg.StateDir + ", and it comes back by itself.", false
	case f.localErr == nil && f.local.QuotaPhase != quota.Open.String():
		return "The quota is nearly or wholly spent. The relay comes back by itself at " + formatTime(f.local.QuotaReset) + ".", false
	case f.local.State == "draining":
		return "The relay is shutting down, and takes no new circuits.", false
	case errors.Is(f.standingErr, directory.ErrCatchingUp):
		return "The authorities are catching up after a restart. Look again in a minute.", false
	case f.standingErr != nil:
		return "Check this machine's connection, and the authorities' addresses in " + f.cfg.Network + ".", false
	case s.Reachable == 0 && f.local.Address.IsValid() && behindNAT(f.cfg, f.local.Address):
		return "Others cannot reach the relay at a private address. Set `address` to your router's public address or dynamic DNS name, " +
			"forward the port to this machine for UDP and TCP, and reload.", false
	case f.local.PublishProblem != "":
		return "The relay cannot publish its descriptor: " + f.local.PublishProblem, false
	case len(f.network) > 0 && (!s.Listed || f.local.Epoch == 0):
		return "The relay is out of service: " + f.network[0] + ".", false
	case s.Known == 0:
		return "The authorities have not heard from the relay yet. Look again in a minute.", false
	case s.Reachable == 0:
		return "No authority has reached the relay. If this lasts, open its UDP port; behind NAT, forward the port and set `address`.", false
	case s.Epoch == 0:
		return "The network has no consensus yet. The authorities are waiting for its founding relays.", false
	case !s.Listed && len(f.problems()) > 0:
		return "The relay is not listed, and " + f.problems()[0] + ".", false
	case !s.Listed:
		return "The relay is not listed" + choose(s.HeldBy != "", ": "+s.HeldBy, "") +
			". Listing comes an epoch or two after most authorities have reached and measured it.", false
	case f.listedElsewhere():
		return "The consensus lists this relay at " + s.Address.String() + ", so this process gets no traffic. " +
			"If the relay has just moved, the next epoch mends that. If it still runs there, stop one of the two.", false
	case f.localErr == nil && f.local.Epoch == 0:
		return "The relay is listed, but cannot serve until it has a consensus: " + cmp.Or(f.local.DirectoryProblem, "it is still asking") + ".", false
	case len(f.problems()) > 0:
		return "The relay is listed, but " + f.problems()[0] + ".", true
	case f.local.Stale && s.Epoch <= f.local.Epoch:
		return "The relay is listed, but the authorities are late with the next consensus. It carries on with the last, and there is nothing to mend here.", true
	case f.local.Stale:
		return "The relay is listed, but its consensus is overdue, and the authorities have a newer one: " + cmp.Or(f.local.DirectoryProblem, "it is still asking") + ".", true
	case s.EpochsToFull > 0:
		return "Nothing is wrong. A weight grows by a quarter an epoch at most, so traffic starts low and rises.", true
	case s.HeldBy != "":
		return "The relay gets traffic in proportion to its weight, which is limited by " + s.HeldBy + ".", true
	}
	return "The relay has its full weight, and gets traffic in proportion to the network's load.", true
}
