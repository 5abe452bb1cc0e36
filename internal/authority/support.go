package authority

import (
	"context"
	"net/url"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
)

// destinationParameter asks a status for a Stance.
const destinationParameter = "destination"

// Stance says whether an authority votes for a destination, and whether the agreed terms have it.
type Stance struct{ Wanted, Agreed bool }

func (a *authority) stances(destinations []string) (list []Stance) {
	state := a.agreed.value().State
	wanted, agreed := a.unrevokedTerms(state).Destinations, state.Terms.Destinations
	if len(destinations) > 0 {
		agreed = hostPorts(agreed) // an earlier release took any spelling
	}
	for _, destination := range destinations {
		list = append(list, Stance{slices.Contains(wanted, destination), slices.Contains(agreed, destination)})
	}
	return list
}

// Support is how far a change of destinations is from being in force, by the members' unsigned word.
type Support struct {
	// Backers are the members that vote for the change, of which it takes Quorum.
	Backers, Quorum int
	// Differ says that the backers' charters differ in other things.
	Differ bool
	// Others have another charter, are not voting, or did not answer.
	Others []Answer
	// Agreed says that a vote has adopted it.
	Agreed bool
	// Start is that of the newest epoch if it is agreed, and else of the next to be voted on. It is zero before the first consensus.
	Start time.Time
}

// Support asks the members whether they vote as this charter does on some destinations.
func (c Charter) Support(ctx context.Context, addresses []string) Support {
	changed, digest := hostPorts(addresses), c.terms().Digest()
	whole := c.tally(c.CallRoll(ctx), func(s Status) (backs, agreed bool) { return s.Charter == digest, s.CharterInForce })
	if whole.Backers >= whole.Quorum {
		return whole
	}
	part := c.tally(c.callRoll(ctx, url.Values{destinationParameter: changed}), func(s Status) (backs, agreed bool) {
		if s.Epoch == 0 || len(s.Stances) != len(changed) { // a founding needs the whole charter, and so does an earlier release
			return false, false
		}
		backs, agreed = true, true
		for i, stance := range s.Stances {
			listed := slices.Contains(c.Destinations, changed[i])
			backs, agreed = backs && stance.Wanted == listed, agreed && stance.Agreed == listed
		}
		return backs, agreed
	})
	if part.Differ = true; part.Backers > whole.Backers || part.Agreed && !whole.Agreed {
		return part
	}
	return whole
}

func (c Charter) tally(roll RollCall, judge func(Status) (backs, agreed bool)) Support {
	support, adopted := Support{Quorum: consensus.Quorum(len(roll.inForce()))}, 0
	for _, answer := range roll {
		if backs, agreed := judge(answer.Status); backs && answer.Status.Voting() {
			support.Backers++
			support.Start = later(support.Start, answer.Status.Start)
			adopted += count(agreed)
		} else {
			support.Others = append(support.Others, answer)
		}
	}
	if !support.Start.IsZero() {
		if support.Agreed = 2*adopted > support.Backers; !support.Agreed {
			support.Start = support.Start.Add(time.Duration(c.Epoch))
		}
	}
	return support
}
