package replica

import (
	"context"
	"slices"
	"time"
)

// Account is what a machine says of itself.
type Account struct {
	Machine int
	Place   string
	// Ahead is the least by which its clock is ahead of the middle one of all, or if negative behind it.
	Ahead time.Duration
}

// Accounts returns those of the machines that answer within a second.
func (h *Host) Accounts(ctx context.Context) []Account {
	asked := time.Now()
	answers := h.askAll(ctx)
	return accountsOf(answers, time.Since(asked))
}

// accountsOf allows for the time within which the clocks were read.
func accountsOf(answers []survey, within time.Duration) (all []Account) {
	var clocks []time.Time
	for _, said := range answers {
		if !said.Clock.IsZero() {
			clocks = append(clocks, said.Clock)
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	for machine, said := range answers {
		if !said.Clock.IsZero() {
			apart := said.Clock.Sub(clocks[(len(clocks)-1)/2])
			all = append(all, Account{machine, said.Report.Place, apart - max(-within, min(within, apart))})
		}
	}
	return all
}
