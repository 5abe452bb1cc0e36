package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Standing is how the authorities see a relay. Weights are in kbit/s.
type Standing struct {
	// Answered counts the authorities that answered; Known, those that hold the
	// relay's descriptor; Reachable, those that reach it; Measured, those that have probed it.
	Answered, Known, Reachable, Measured int
	// Faults are sentences on the relay's addresses and ports that do not answer.
	Faults []string

	// The rest is as of Epoch, the newest agreed.
	Epoch        uint64
	Listed       bool
	Side         consensus.Side
	Address      netip.AddrPort `json:",omitzero"` // at which it is listed
	EndOnly      bool           // it has weight on its side, and none as a middle
	MeasuredKbit uint32
	CapacityKbit uint32
	Weight       uint32
	FullWeight   uint32
	HeldBy       string // what keeps Weight under FullWeight, or the relay unlisted
	MiddleOnly   string // why it is neither an entry nor an exit, if it is listed
	EpochsToFull int
	FullAt       time.Time // zero unless EpochsToFull is positive
}

// maxAnswerBytes bounds what an authority says to people.
const maxAnswerBytes = 16 << 10

// ErrCatchingUp means that the authorities which answer are not yet sure of the newest consensus.
var ErrCatchingUp = errors.New("the authorities are catching up after a restart")

// Explain asks every authority about a relay. The answers are unsigned, and for people only.
func Explain(ctx context.Context, authorities []consensus.Authority, relay keys.ID) (Standing, error) {
	all, err := askAll[Standing](ctx, authorities, "/v1/relay/"+relay.String(), maxAnswerBytes)
	var answers []Standing
	var faults [][]string
	for _, answer := range all {
		if answer != nil {
			answers, faults = append(answers, *answer), append(faults, answer.Faults)
		}
	}
	if len(answers) == 0 && isCatchingUp(err) {
		return Standing{}, ErrCatchingUp
	} else if len(answers) == 0 {
		return Standing{}, fmt.Errorf("no authority answered: %w", err)
	}
	slices.SortFunc(answers, func(a, b Standing) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Weight, b.Weight)) })
	result := answers[len(answers)/2]
	result.Answered, result.Known, result.Reachable, result.Measured = len(answers), 0, 0, 0
	for _, s := range answers {
		result.Known += int(bit(s.Known > 0, 1))
		result.Reachable += int(bit(s.Reachable > 0, 1))
		result.Measured += int(bit(s.Measured > 0, 1))
	}
	result.HeldBy, result.MiddleOnly, result.Faults = printable(result.HeldBy), printable(result.MiddleOnly), commonFaults(faults, len(authorities))
	return result, nil
}

// NetworkProblems says what is wrong with the authorities that a relay follows, or with
// their network, and what to do. Like Explain, it is for people only.
func NetworkProblems(ctx context.Context, authorities []consensus.Authority) []string {
	statuses, _ := askAll[struct {
		Version int
		Members []keys.ID
		NoPath  string
	}](ctx, authorities, "/v1/status", maxAnswerBytes)
	var faults [][]string
	for _, status := range statuses {
		if status == nil {
			continue
		}
		var found []string
		if status.Version != Version {
			found = append(found, consensus.ErrVersion.Error())
		}
		known := slices.DeleteFunc(slices.Clone(authorities), func(a consensus.Authority) bool { return !slices.Contains(status.Members, a.ID) })
		if len(known) < consensus.Quorum(len(authorities)) {
			found = append(found, "the network file is out of date, or another network's: too few of its keys are the authorities'; "+
				"get the current one from the network's operators, and restart")
		}
		if status.NoPath != "" {
			found = append(found, "no relay gets traffic, because clients have no path: "+status.NoPath)
		}
		faults = append(faults, found)
	}
	problems := commonFaults(faults, len(authorities))
	switch {
	case len(faults) == 0:
		problems = append(problems, "no authority answers; check this machine's connection, and whether the network file is out of date")
	case len(faults) < consensus.Quorum(len(authorities)):
		problems = append(problems, fmt.Sprintf("only %d of the %d authorities answer; the others are down, or cut off from this machine", len(faults), len(authorities)))
	}
	return problems
}

// commonFaults returns the faults that an honest authority must have found, or
// that all those that answered did.
func commonFaults(answers [][]string, authorities int) (faults []string) {
	needed, found := min(consensus.Faulty(authorities)+1, len(answers)), map[string]int{}
	for _, answer := range answers {
		for _, fault := range slices.Compact(slices.Sorted(slices.Values(answer))) {
			found[fault]++
			if found[fault] == needed {
				faults = append(faults, printable(fault))
			}
		}
	}
	return faults
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}
