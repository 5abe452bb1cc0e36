package testnet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lanternpost/lab/testnet/plan"
)

// Machines holds each machine's number of cores. Only their proportions matter.
type Machines []int

// UnmarshalText reads a number of like machines, such as 20, or groups, such as 240x2,10x8.
func (m *Machines) UnmarshalText(text []byte) error {
	*m = nil
	for group := range strings.SplitSeq(strings.ToLower(string(text)), ",") {
		countText, coresText, sized := strings.Cut(strings.TrimSpace(group), "x")
		if !sized {
			coresText = "1"
		}
		count, countErr := strconv.Atoi(countText)
		cores, coresErr := strconv.Atoi(coresText)
		if countErr != nil || coresErr != nil || count < 1 || cores < 1 {
			return fmt.Errorf("%q is neither a number of machines nor COUNTxCORES", group)
		}
		if count > plan.MaxMachines-len(*m) {
			return fmt.Errorf("a plan spans at most %d machines", plan.MaxMachines)
		}
		*m = append(*m, slices.Repeat([]int{cores}, count)...)
	}
	return nil
}
