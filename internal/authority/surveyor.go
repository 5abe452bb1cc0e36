package authority

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	// Handshakes go in bursts of this many, a tick apart.
	handshakeBurst = 50
	handshakeTick  = 50 * time.Millisecond
	handshakeLimit = 3 * time.Second

	// Service probes are at least serviceGap apart, which bounds their cost on a large network.
	serviceGap   = 10 * time.Millisecond
	serviceLimit = 4 * time.Second
	// After this many failures in a row, it is the destination or this authority that is down.
	outageFailures = 4
)

// Prober tests relays. Calls overlap.
type Prober interface {
	// Reach completes a handshake, and returns the newest signed header that the relay holds, if any.
	Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) (header []byte, err error)
	// TryPort completes a handshake at another of a relay's ports. It returns errors.ErrUnsupported if this authority cannot try.
	TryPort(ctx context.Context, id keys.ID, port Port) error
	// Measure saturates a relay for d, and returns the bits a second that provably came back.
	Measure(ctx context.Context, id keys.ID, addr netip.AddrPort, d time.Duration) (int64, error)
	// TryCircuit reports whether the probe's exit connected to destination, and whether its
	// target's leg came up. An error means that the outcome says nothing of the target.
	TryCircuit(ctx context.Context, probe survey.ServiceProbe, destination string) (established, legUp bool, err error)
}

// surveyor carries out the probes that a survey asks for.
type surveyor struct {
	*authority
	prober      Prober
	probed      watched[struct{}] // set after each batch
	overNetwork bool              // so the readings depend on this machine's CPU
	allowance   allowance         // measure's alone

	mu     sync.Mutex
	survey *survey.Survey
	doc    *consensus.Document
	stale  <-chan struct{} // closes when the survey's relays are out of date
}

func newSurveyor(a *authority, prober Prober, bandwidth int64) *surveyor {
	var secret [32]byte
	cryptorand.Read(secret[:])
	members := slices.SortedFunc(slices.Values(a.charter.memberKeys()), func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) })
	allowance := allowance{setting: bandwidth, bandwidth: bandwidth, last: map[keys.ID]int64{}}
	_, overNetwork := prober.(*networkProber)
	return &surveyor{authority: a, prober: prober, overNetwork: overNetwork, allowance: allowance, survey: survey.New(survey.Config{
		Bandwidth: bandwidth, Interval: a.charter.probeInterval(), ProbeLength: a.charter.probeLength(),
		Rank: slices.Index(members, a.identity.ID()), Authorities: len(members),
	}, rand.New(rand.NewChaCha8(secret)))}
}

// with calls use on an up-to-date survey.
func (s *surveyor) with(use func(*survey.Survey)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	doc := s.tracker.Current()
	if s.stale == nil || closed(s.stale) || doc != s.doc {
		_, s.stale = s.registry.changes.watch()
		s.doc = doc
		s.survey.Update(s.registry.reachable(), doc)
	}
	use(s.survey)
}

func (s *surveyor) reports() (reports []weights.Report) {
	s.with(func(plan *survey.Survey) { reports = plan.Reports() })
	return reports
}

// reading returns a relay's capacity in kbit/s as this authority would report it.
func (s *surveyor) reading(id keys.ID) uint32 {
	reports := s.reports()
	if i := slices.IndexFunc(reports, func(r weights.Report) bool { return r.ID == id }); i >= 0 {
		return reports[i].CapacityKbit
	}
	return 0
}

func countMeasured(reports []weights.Report) (measured int) {
	for _, report := range reports {
		measured += count(report.CapacityKbit > 0)
	}
	return measured
}

// reach keeps the registry's view of who answers current.
func (s *surveyor) reach(ctx context.Context) {
	var trying sync.WaitGroup
	defer trying.Wait()
	for {
		relays, next := s.registry.due(time.Now(), handshakeBurst)
		for _, relay := range relays {
			trying.Go(func() {
				attempt, cancel := context.WithTimeout(ctx, handshakeLimit)
				defer cancel()
				header, err := s.prober.Reach(attempt, relay.ID, relay.Addr)
				s.witness(header)
				s.registry.checked(relay, err == nil, time.Now())
				if err == nil {
					s.registry.setClosedPorts(relay, closedPorts(ctx, s.prober, relay))
				}
			})
		}
		if !pause(ctx, handshakeTick, nil) || !pause(ctx, time.Until(next), s.registry.wake) {
			return
		}
	}
}

// measure runs the capacity probes, a batch at a time.
func (s *surveyor) measure(ctx context.Context) {
	// Until then this authority may not know that the network has been founded.
	select {
	case <-s.log.Checked():
	case <-ctx.Done():
	}
	for warned := (time.Time{}); ctx.Err() == nil; {
		var batch []weights.Candidate
		var wake time.Time
		_, changed := s.registry.changes.watch()
		s.with(func(plan *survey.Survey) { batch, wake = plan.NextBatch(s.log.Now()) })
		if len(batch) == 0 {
			// A flood of descriptors must not keep the survey rebuilding.
			if pause(ctx, min(s.until(wake), 20*time.Millisecond), nil) {
				pause(ctx, s.until(wake), changed)
			}
			continue
		}
		lag := watchLag()
		rates := s.measureAll(ctx, batch)
		if lagged := lag(); s.overNetwork && s.allowance.judge(batch, rates, lagged) && time.Since(warned) > warnEvery {
			warned = time.Now()
			s.logger.Warn("this machine is too busy to measure well; probing less at once", "bandwidth", config.Rate(s.allowance.bandwidth))
		}
		s.with(func(plan *survey.Survey) {
			plan.SetBandwidth(s.allowance.bandwidth)
			plan.RecordBatch(batch, rates)
		})
		s.probed.set(struct{}{})
	}
}

func (s *surveyor) measureAll(ctx context.Context, batch []weights.Candidate) []int64 {
	ctx, cancel := context.WithTimeout(ctx, s.charter.probeLength()+handshakeLimit)
	defer cancel()
	rates := make([]int64, len(batch))
	var probing sync.WaitGroup
	for i, relay := range batch {
		probing.Go(func() {
			rate, err := s.prober.Measure(ctx, relay.ID, relay.Addr, s.charter.probeLength())
			if err == nil {
				rates[i] = rate
			}
			s.logger.Debug("measured", "relay", relay.ID, "bits_per_second", rate, "batch", len(batch), "error", err)
		})
	}
	probing.Wait()
	return rates
}

// tryCircuits runs the service probes.
func (s *surveyor) tryCircuits(ctx context.Context) {
	var trying sync.WaitGroup
	defer trying.Wait()
	failures := map[string]int{} // in a row, by destination; used only inside with
	for {
		changed := s.tracker.Changed()
		var (
			probe survey.ServiceProbe
			ok    bool
		)
		wake, destination := time.Now().Add(time.Hour), pickDestination(s.tracker.Current())
		if destination != "" {
			s.with(func(plan *survey.Survey) { probe, ok, wake = plan.NextService(time.Now()) })
		}
		if ok {
			trying.Go(func() {
				attempt, cancel := context.WithTimeout(ctx, serviceLimit)
				defer cancel()
				established, legUp, err := s.prober.TryCircuit(attempt, probe, destination)
				s.logger.Debug("tried a circuit", "relay", probe.Target, "as_middle", probe.Leg >= 0, "established", established, "leg_up", legUp, "error", err)
				if err == nil && ctx.Err() == nil {
					s.with(func(plan *survey.Survey) {
						if established {
							delete(failures, destination)
						} else if failures[destination]++; failures[destination] > outageFailures {
							return
						}
						plan.RecordService(probe, established, legUp)
					})
				}
			})
		}
		if !pause(ctx, serviceGap, nil) || !pause(ctx, time.Until(wake), changed) {
			return
		}
	}
}

// pickDestination returns one that names a single host and port, or "".
func pickDestination(doc *consensus.Document) string {
	if doc == nil {
		return ""
	}
	concrete := plainDestinations(doc.Destinations)
	if len(concrete) == 0 {
		return ""
	}
	return concrete[rand.IntN(len(concrete))]
}

func plainDestinations(all []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(d string) bool { return strings.ContainsAny(d, "*/") })
}
