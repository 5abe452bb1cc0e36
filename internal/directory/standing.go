package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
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
	MeasuredKbit uint32
	CapacityKbit uint32
	Weight       uint32
	FullWeight   uint32
	HeldBy       string // what keeps Weight under FullWeight, or the relay unlisted
	EpochsToFull int
	FullAt       time.Time // zero unless EpochsToFull is positive
}

// Explain asks every authority about a relay. The answers are unsigned, and for people only.
func Explain(ctx context.Context, authorities []consensus.Authority, relay keys.ID) (Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	client := fetch.NewClient(nil)
	answers, failures := make([]Standing, len(authorities)), make([]error, len(authorities))
	var asking sync.WaitGroup
	for i, authority := range authorities {
		asking.Go(func() {
			body, err := fetch.Get(ctx, client, authority.Address, "/v1/relay/"+relay.String(), 4096)
			if err == nil {
				err = json.Unmarshal(body, &answers[i])
			}
			answers[i].Answered, failures[i] = int(bit(err == nil, 1)), err
		})
	}
	asking.Wait()
	answers = slices.DeleteFunc(answers, func(s Standing) bool { return s.Answered == 0 })
	if len(answers) == 0 {
		return Standing{}, fmt.Errorf("no authority answered: %w", errors.Join(failures...))
	}
	slices.SortFunc(answers, func(a, b Standing) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Weight, b.Weight)) })
	result := answers[len(answers)/2]
	result.Answered, result.Known, result.Reachable, result.Measured = len(answers), 0, 0, 0
	for _, s := range answers {
		result.Known += int(bit(s.Known > 0, 1))
		result.Reachable += int(bit(s.Reachable > 0, 1))
		result.Measured += int(bit(s.Measured > 0, 1))
	}
	result.HeldBy, result.Faults = printable(result.HeldBy), commonFaults(answers, len(authorities))
	return result, nil
}

// commonFaults returns the faults that an honest authority must have found, or
// that all those that answered did.
func commonFaults(answers []Standing, authorities int) (faults []string) {
	needed, found := min(consensus.Faulty(authorities)+1, len(answers)), map[string]int{}
	for _, s := range answers {
		for _, fault := range slices.Compact(slices.Sorted(slices.Values(s.Faults))) {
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
