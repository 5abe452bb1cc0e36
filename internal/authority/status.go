package authority

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/fetch"
)

func (a *authority) serveStanding(w http.ResponseWriter, r *http.Request) {
	id, err := keys.ParseID(r.PathValue("key"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, a.standing(id))
}

func (a *authority) standing(id keys.ID) directory.Standing {
	state := a.agreed.value()
	agreed := state.Weights.Explain(id)
	standing := directory.Standing{
		Answered: 1, Epoch: state.Weights.Epoch, Listed: agreed.Listed, Side: agreed.Side,
		MeasuredKbit: agreed.MeasuredKbit, CapacityKbit: agreed.CapacityKbit, Weight: agreed.Weight, FullWeight: agreed.FullWeight,
		HeldBy: agreed.HeldBy, EpochsToFull: agreed.EpochsToFull,
	}
	if doc := state.Latest(); doc != nil && agreed.Listed && agreed.EpochsToFull > 0 {
		standing.FullAt = doc.Start.Add(time.Duration(agreed.EpochsToFull) * doc.Length)
	}
	held, known := a.registry.lookup(id)
	reading := a.surveyor.reading(id)
	standing.Known, standing.Reachable = count(known), count(held.reachable && held.failingSince.IsZero())
	standing.Measured = count(reading > 0)
	for _, port := range held.closedPorts {
		standing.Faults = append(standing.Faults, port.advice())
	}
	switch {
	case agreed.Listed:
	case !known:
		standing.HeldBy = "the authorities have no descriptor from it"
	case held.Leaving:
		standing.HeldBy = "its descriptor says that it is leaving"
	case !held.reachable:
		standing.HeldBy = "the authorities cannot reach it over UDP at " + held.Addr.String()
	case reading == 0:
		standing.HeldBy = "it has not been measured yet"
	case min(reading, weights.Kbit(held.Bandwidth)) < weights.LeastCapacityKbit:
		standing.HeldBy = "its capacity is under " + config.Rate(weights.LeastCapacityKbit*1000).String()
	default:
		standing.HeldBy = "the wait for the next consensus"
	}
	return standing
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// Status is what GET /v1/status answers.
type Status struct {
	Network string
	Key     keys.ID
	// CaughtUp says that a quorum has answered since the start, and the authority votes.
	CaughtUp bool
	// Trouble is what keeps it from voting, other than a missing quorum.
	Trouble string
	// Stalled is why the last round ended without agreement, if the step is still open.
	Stalled string
	// NoPath is why clients can draw no path from the newest consensus.
	NoPath string
	// ClockError is how far its own clock is ahead of the authorities' median, which it follows.
	ClockError time.Duration
	Members    []keys.ID // as agreed
	// CharterInForce says that the agreed members and rules are those of this authority's charter.
	CharterInForce bool
	Height         int64
	// Epoch is the newest published, and Start is when it starts.
	Epoch                       uint64
	Start                       time.Time
	Listed, Reachable, Measured int
}

func (a *authority) serveStatus(w http.ResponseWriter, _ *http.Request) {
	state, reports := a.agreed.value(), a.surveyor.reports()
	status := Status{
		Network: a.charter.Name, Key: a.identity.ID(), CaughtUp: closed(a.log.CaughtUp()), Height: a.log.Height(),
		Members: state.Terms.Members, CharterInForce: state.Terms.Equal(a.charter.terms()),
		Reachable: len(reports), Measured: countMeasured(reports), ClockError: a.log.ClockError(),
	}
	status.NoPath = state.noPath
	if stalled := a.stalled.value(); stalled.step == state.Step() && stalled.cause != nil {
		status.Stalled = stalled.cause.Error()
	}
	if trouble := a.log.Trouble(); trouble != nil {
		status.Trouble = trouble.Error()
	}
	if doc := state.Latest(); doc != nil {
		status.Epoch, status.Start, status.Listed = doc.Epoch, doc.Start, len(doc.Relays)
	}
	writeJSON(w, status)
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v)
}

// ReadStatus asks a running authority. The answer is unsigned, and for people only.
func ReadStatus(ctx context.Context, member Member) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	body, err := fetch.Get(ctx, fetch.NewClient(nil), member.Address, "/v1/status", 16<<10)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err == nil && status.Key != member.Key {
		err = fmt.Errorf("another authority answers there: %s", status.Key)
	}
	return status, err
}

// Voting reports whether the authority counts towards a quorum.
func (s Status) Voting() bool {
	return s.CaughtUp && s.Trouble == "" && slices.Contains(s.Members, s.Key)
}

// Summary says in a few words what the authority is doing.
func (s Status) Summary() string {
	switch {
	case s.Trouble != "":
		return "not voting: " + inert.Line(s.Trouble)
	case !s.CaughtUp:
		return "waiting for a quorum, or catching up"
	case !s.Voting():
		return "waiting for the members to take it in"
	case s.Stalled != "":
		return "voting, but not agreed: " + inert.Line(s.Stalled)
	case s.Epoch == 0:
		return "measuring the founding relays"
	case !s.CharterInForce:
		return "voting; its charter is not the one in force"
	case s.ClockError.Abs() > wrongClock:
		return fmt.Sprint("voting; its clock is wrong by ", s.ClockError.Abs().Round(time.Second))
	default:
		return "voting"
	}
}
