package authority

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

// Status is what GET /v1/status answers.
type Status struct {
	// Version is directory.Version.
	Version int
	Network string
	Key     keys.ID
	// CaughtUp says that a quorum has answered since the start, and the authority votes.
	CaughtUp bool
	// Trouble is what keeps it from voting, other than a missing quorum.
	Trouble string
	// Stalled is why the last round ended without agreement, if the step is still open.
	Stalled string
	// Unpublished is why it cannot store or serve the newest consensus.
	Unpublished string
	// NoPath is why clients can draw no path from the newest consensus.
	NoPath string
	// Unwitnessed is why the charter's witnesses keep the network from being founded.
	Unwitnessed string
	// Withheld is why it does not vote for all of its charter yet.
	Withheld string
	// Retired says that neither its charter nor the members in force include it.
	Retired bool
	// Unfollowed says that most relays have yet to learn of the last change of members or addresses.
	Unfollowed bool
	// Addresses are those that it votes for, and Moves those of them that differ from the agreed ones.
	Addresses, Moves []consensus.Authority
	// Absent are those of its charter's members, and of those in force, that were silent, or not voting, when it last asked.
	Absent []keys.ID
	// SignedTwice are the members in force whose keys it has seen on contradicting votes.
	SignedTwice []keys.ID
	// ClockError is how far its own clock is ahead of the network's time, which it follows.
	ClockError time.Duration
	Members    []keys.ID // in force
	// Charter is a digest of its charter's members and rules.
	Charter string
	// CharterInForce says that the agreed members and rules are those of this authority's charter.
	CharterInForce bool
	// Stances answer for the destinations that the request names, in order.
	Stances []Stance `json:",omitempty"`
	Height  int64
	// Epoch is the newest published, and Start is when it starts.
	Epoch uint64
	Start time.Time
	// Late is how long that epoch has run over, once it is plain that the next was not agreed in time.
	Late                        time.Duration
	Listed, Reachable, Measured int
	// Overdue is how many listed relays it still votes for although they have long been silent, since it cannot rule out a cut.
	Overdue int
	// Awaited is how many more relays it must reach before it measures the founders, and AwaitedFor how much longer it waits for them.
	Awaited    int
	AwaitedFor time.Duration
}

func (a *authority) status() Status {
	state, reports, members := a.agreed.value(), a.surveyor.reports(), a.log.Validators()
	_, withheld := a.wantedTerms(state.State)
	terms := a.charterTerms()
	status := Status{
		Version: directory.Version, Network: a.charter.Name, Key: a.identity.ID(), CaughtUp: closed(a.log.CaughtUp()), Height: a.log.Height(),
		Members: members, CharterInForce: state.Terms.Equal(terms) && slices.Equal(members, state.Terms.Members), Absent: a.log.Absent(),
		Withheld: text(withheld), Unfollowed: a.unfollowed(state.State), Retired: !slices.Contains(slices.Concat(members, a.charter.memberKeys()), a.identity.ID()),
		Reachable: len(reports), Measured: countMeasured(reports), ClockError: a.clockError(),
		NoPath: state.noPath, Trouble: text(a.log.Trouble()), Stalled: a.stall(), Unpublished: text(a.unpublished.value()),
		Unwitnessed: a.surveyor.unwitnessed(), Addresses: a.wantedAddresses(state.State), Moves: a.wantedMoves(state.State),
		SignedTwice: a.log.SignedTwice(), Charter: a.unrevokedTerms(state.State).Digest(),
	}
	if doc := state.Latest(); doc != nil {
		status.Epoch, status.Start, status.Listed = doc.Epoch, doc.Start, len(doc.Relays)
		status.Late = directory.Late(doc, a.log.Now())
		status.Overdue = a.registry.overdue(doc, time.Now())
	} else if missing := a.quota() - len(reports); missing > 0 {
		status.Awaited, status.AwaitedFor = missing, a.charter.foundingLimit()-time.Since(a.started)
	}
	return status
}

func (a *authority) serveStatus(w http.ResponseWriter, r *http.Request) {
	status := a.status()
	status.Stances = a.stances(r.URL.Query()[destinationParameter])
	writeJSON(w, status)
}

// stall returns why the open step has not been agreed, or "".
func (a *authority) stall() string {
	if behind := a.log.Behind(); behind != nil {
		return behind.Error()
	}
	if stalled := a.stalled.value(); stalled.step == a.agreed.value().Step() {
		return text(stalled.cause)
	}
	return ""
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v)
}

// readStatus asks a running authority. The answer is unsigned, and for people only.
func readStatus(ctx context.Context, member Member, query url.Values) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	body, err := fetch.Get(ctx, fetch.NewClient(nil), member.Address, (&url.URL{Path: "/v1/status", RawQuery: query.Encode()}).String(), 32<<10)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err == nil && status.Key != member.Key {
		err = fmt.Errorf("another authority answers there: %s", status.Key)
	}
	if err == nil && status.Version != directory.Version {
		err = consensus.ErrVersion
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
	case s.Retired && s.Unfollowed:
		return "handed over; keep it running until the relays have learnt of that"
	case s.Retired:
		return "retired; stop it, and destroy its key"
	case s.Trouble != "":
		return "not voting: " + inert.Line(s.Trouble)
	case !s.CaughtUp:
		return "waiting for a quorum, or catching up"
	case !s.Voting():
		return "waiting for the members to take it in"
	case s.Stalled != "":
		return "voting, but not agreed: " + inert.Line(s.Stalled)
	case s.Unpublished != "":
		return "voting, but it cannot serve the consensus: " + inert.Line(s.Unpublished)
	case s.Epoch == 0 && s.Unwitnessed != "":
		return "the founding waits: " + inert.Line(s.Unwitnessed)
	case s.Epoch == 0 && s.Reachable == 0:
		return "waiting for the founding relays; it has reached none"
	case s.Awaited > 0:
		return fmt.Sprintf("waiting up to %v for %d more of the founding relays", s.AwaitedFor.Round(time.Second), s.Awaited)
	case s.Epoch == 0:
		return "measuring the founding relays"
	case s.Overdue > 0:
		return fmt.Sprintf("voting, but %d silent relays stay listed, as they may be beyond a cut; if they are gone, run `lanternpost authority forget-silent`", s.Overdue)
	case s.Withheld != "":
		return "voting, but the changed charter waits: " + inert.Line(s.Withheld)
	case !s.CharterInForce:
		return "voting; its charter is not the one in force"
	case s.Unfollowed:
		return "voting; the relays have yet to learn of the last change of authorities"
	case s.ClockError > wrongClock:
		return fmt.Sprint("voting; its clock is wrong by ", s.ClockError.Round(time.Second))
	case s.ClockError < -wrongClock:
		return fmt.Sprint("voting; its clock is wrong by ", -s.ClockError.Round(time.Second), ", or fast clocks have put the network's time ahead, which does no harm")
	default:
		return "voting"
	}
}

// Answer is what came of asking one member for its status.
type Answer struct {
	Member
	Status Status // zero if Err is set
	Err    error
}

// RollCall is the answers of all of a charter's members.
type RollCall []Answer

// CallRoll asks all members at once.
func (c Charter) CallRoll(ctx context.Context) RollCall { return c.callRoll(ctx, nil) }

func (c Charter) callRoll(ctx context.Context, query url.Values) RollCall {
	answers := make(RollCall, len(c.Members))
	var asking sync.WaitGroup
	for i, member := range c.Members {
		asking.Go(func() {
			answers[i].Member = member
			if status, err := readStatus(ctx, member, query); err != nil {
				answers[i].Err = err
			} else {
				answers[i].Status = status
			}
		})
	}
	asking.Wait()
	for i := range answers {
		status := &answers[i].Status
		status.Unfollowed = status.Unfollowed || slices.ContainsFunc(status.Moves, answers.backs)
	}
	return answers
}

// backs reports whether a quorum names an address, so that it will be agreed. No member can tell that
// alone, since charters may differ in their addresses for good.
func (r RollCall) backs(move consensus.Authority) bool {
	return r.count(func(s Status) bool { return slices.Contains(s.Addresses, move) }) >= consensus.Quorum(len(r.inForce()))
}

// Absent returns the members that do not count towards a quorum.
func (r RollCall) Absent() (absent []keys.ID) {
	for _, answer := range r {
		if !answer.Status.Voting() {
			absent = append(absent, answer.Key)
		}
	}
	return absent
}

// SignedTwice returns a sentence for each member whose key is said to have signed contradicting votes.
// It is certain if that member says so itself, or more than f others do. A single one may be lying.
func (r RollCall) SignedTwice() (reports []string, certain error) {
	members := r.inForce()
	for _, id := range members {
		var witnesses []string
		admitted := false
		for _, answer := range r {
			if slices.Contains(members, answer.Key) && slices.Contains(answer.Status.SignedTwice, id) {
				witnesses, admitted = append(witnesses, fmt.Sprintf("%.8s", answer.Key)), admitted || answer.Key == id
			}
		}
		if len(witnesses) == 0 {
			continue
		}
		reports = append(reports, fmt.Sprintf("the key of %.8s has signed contradicting votes, by the word of %s", id, strings.Join(witnesses, ", ")))
		if admitted || len(witnesses) > consensus.Faulty(len(members)) {
			certain = fmt.Errorf("authority %.8s has signed twice; stop any second process with its key, and replace the key if it may be stolen", id)
		}
	}
	return reports, certain
}

// inForce returns the members in force as most of the voting ones name them, or the charter's if none votes.
func (r RollCall) inForce() (members []keys.ID) {
	most := 0
	for _, answer := range r {
		members = append(members, answer.Key)
	}
	for _, answer := range r {
		backers := r.count(func(s Status) bool { return s.Voting() && slices.Equal(s.Members, answer.Status.Members) })
		if backers > most {
			members, most = answer.Status.Members, backers
		}
	}
	return members
}

func (r RollCall) count(says func(Status) bool) (n int) {
	for _, answer := range r {
		n += count(answer.Err == nil && says(answer.Status))
	}
	return n
}

// Spare returns how many more of the members in force can fail before no consensus can be agreed.
// One that the charter leaves out was not asked, and counts if most of the voting members hear it.
func (r RollCall) Spare() int {
	members, voting := r.inForce(), 0
	for _, id := range members {
		if i := slices.IndexFunc(r, func(a Answer) bool { return a.Key == id }); i >= 0 {
			voting += count(r[i].Status.Voting())
		} else {
			voting += count(2*r.count(func(s Status) bool { return s.Voting() && !slices.Contains(s.Absent, id) }) > r.count(Status.Voting))
		}
	}
	return voting - consensus.Quorum(len(members))
}

// Problem returns why the network does not work, on the word of more than f members, or nil.
func (r RollCall) Problem() error {
	members := r.inForce()
	vouched := func(says func(Status) bool) (last Status, enough bool) {
		witnesses := 0
		for _, answer := range r {
			if answer.Err == nil && slices.Contains(members, answer.Key) && says(answer.Status) {
				last, witnesses = answer.Status, witnesses+1
			}
		}
		return last, witnesses > consensus.Faulty(len(members))
	}
	if r.Spare() < 0 {
		return errors.New("too few authorities are voting for a new consensus to be agreed")
	}
	if s, yes := vouched(func(s Status) bool { return s.Epoch == 0 }); yes {
		return fmt.Errorf("there is no consensus yet (%s)", s.Summary())
	}
	if s, yes := vouched(func(s Status) bool { return s.Late > 0 }); yes {
		return fmt.Errorf("the next consensus is %v late (%s)", s.Late.Round(time.Second), s.Summary())
	}
	if s, yes := vouched(func(s Status) bool { return s.NoPath != "" }); yes {
		return fmt.Errorf("clients have no path: %s", inert.Line(s.NoPath))
	}
	if _, yes := vouched(func(s Status) bool { return s.Listed > 0 && s.Overdue >= s.Listed }); yes {
		return errors.New("no listed relay answers the authorities; start the relays, or check the authorities' outgoing UDP")
	}
	return nil
}
