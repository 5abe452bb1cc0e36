package relayd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/tunnel"
)

// Status is what a running relay knows of itself.
type Status struct {
	// Version is directory.Version, or 1 in earlier releases.
	Version int     `json:"version"`
	ID      keys.ID `json:"id"`
	// State is "running", "draining" or "paused", which is for the quota.
	State string `json:"state"`
	// Address is as last published or tried, and PublishProblem says why that now fails.
	Address        netip.AddrPort `json:"address"`
	PublishProblem string         `json:"publish_problem,omitempty"`
	// Bandwidth is the cap in force, in bits a second. A quota may lower it.
	Bandwidth int64 `json:"bandwidth"`
	Memory    int64 `json:"memory"`

	QuotaPhase string    `json:"quota_phase"`
	QuotaUsed  int64     `json:"quota_used"`
	QuotaReset time.Time `json:"quota_reset"`

	// These come from the consensus in force. Epoch is 0 if there is none.
	Epoch            uint64 `json:"epoch"`
	DirectoryProblem string `json:"directory_problem,omitempty"`
	Stale            bool   `json:"stale"`
	Listed           bool   `json:"listed"`
	Capacity         int64  `json:"capacity"`
	EndWeight        int64  `json:"end_weight"`
	MiddleWeight     int64  `json:"middle_weight"`

	// Problems are what makes the relay turn work away, or keeps an exit from its destinations, each with what to do.
	Problems []string `json:"problems,omitempty"`

	Relay   relay.Stats  `json:"relay"`
	Tunnels tunnel.Stats `json:"tunnels"`
}

func (d *daemon) status() Status {
	d.mu.Lock()
	service, plan := d.service, d.plan
	d.mu.Unlock()
	s := Status{
		Version: directory.Version, ID: d.identity.ID(), State: "paused", Bandwidth: plan.Rate, Memory: d.limits.memory,
		QuotaPhase: plan.Phase.String(), QuotaUsed: plan.Used, QuotaReset: plan.ResetAt, Stale: d.tracker.Stale(),
	}
	if service != nil {
		s.State, s.Relay, s.Tunnels = "running", service.relay.Stats(), service.tunnels.Stats()
		if service.draining.Load() {
			s.State = "draining"
		}
	}
	address, problem := d.publisher.state()
	for _, trouble := range d.troubles.count(s, time.Now()) {
		d.log.Warn(trouble)
	}
	s.Address, s.Problems = address, slices.Concat(d.publisher.twinProblems(), sentences(d.exit.problems()), d.troubles.recent(time.Now()), d.warnings)
	if rate := d.carries.Load(); rate > 0 {
		s.Problems = append(s.Problems, claimProblem(rate))
	}
	if problem != nil {
		s.PublishProblem = problem.Error()
	}
	if problem := d.tracker.LastError(); problem != nil {
		s.DirectoryProblem = problem.Error()
	}
	if doc := d.tracker.Current(); doc != nil {
		s.Epoch = doc.Epoch
		if self := doc.Lookup(s.ID); self != nil {
			s.Listed, s.Capacity = true, 1000*int64(self.CapacityKbit)
			s.EndWeight, s.MiddleWeight = 1000*int64(self.EndWeight), 1000*int64(self.MiddleWeight)
		}
	}
	return s
}

// ErrNotRunning means that no relay runs for a configuration.
var ErrNotRunning = errors.New("not running")

// errNoAnswer is what shows of a relay that is paused, or has no file left with which to take the question.
var errNoAnswer = errors.New("running, but it does not answer, perhaps for lack of open files")

// checkRunning returns nil if a relay holds the state folder's lock.
func checkRunning(cfg Config) error {
	lock := flock.New(cfg.statePath(lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if free, err := lock.TryRLock(); free || errors.Is(err, fs.ErrNotExist) {
		return ErrNotRunning
	} else if err != nil {
		return fmt.Errorf("%w, as far as can be told: %w", ErrNotRunning, err)
	}
	return nil
}

// ReadStatus asks the relay that runs from cfg's state folder.
func ReadStatus(ctx context.Context, cfg Config) (Status, error) {
	if cfg.Metrics == "" {
		return Status{}, cmp.Or(checkRunning(cfg), errors.New("running; more is unknown, because metrics are off"))
	}
	address, err := config.ReadText(cfg.statePath(metricsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Status{}, ErrNotRunning
	}
	if err != nil {
		return Status{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+strings.TrimSpace(address)+"/status", nil)
	if err != nil {
		return Status{}, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return Status{}, cmp.Or(checkRunning(cfg), fmt.Errorf("%w: %w", errNoAnswer, err))
	}
	defer response.Body.Close()
	identity, err := keys.Load(IdentityPath(cfg))
	if err != nil {
		return Status{}, err
	}
	var s Status
	if json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&s) != nil || s.ID != identity.ID() {
		return Status{}, fmt.Errorf("%w: another program has its port", ErrNotRunning)
	}
	return s, nil
}
