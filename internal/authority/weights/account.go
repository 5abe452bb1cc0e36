package weights

import "slices"

const (
	// A drill is credited with creditEighths of what it proved. The extra pays for the drills that an honest relay misses.
	creditEighths = 9
	// A relay must hold depositDrills of its weight, and may save up to mostDrills of its capacity.
	// A founder, and a relay that was listed before there were accounts, starts with openingDrills.
	depositDrills, openingDrills, mostDrills = 3, 16, 24
)

// Account is what a relay has proved and not yet had as weight, in kbit/s from one drill to the next. All that the identities
// on a line prove has crossed that line. So over time they have at most 9/8 of it, however their capacities are estimated.
type Account struct {
	Balance  uint64
	OwedKbit uint32 // the most weight that it has had since its last drill
	Since    uint64 // drills before this epoch are settled; 0 if the account is not open
}

// settle charges the weight that a member has had, and credits what it has proved, if a drill has been held since it last did so.
// It goes by the highest that more than f votes report, so liars can neither raise a credit nor put off a charge.
func (m *member) settle(faulty int, founding bool) {
	a := &m.Account
	if a.Since == 0 {
		if a.Since = 1; founding || m.ListedEpoch > 0 {
			a.Balance = openingDrills * uint64(m.CapacityKbit)
		}
	}
	var proofs, epochs []uint64
	for _, report := range m.reports {
		if report.ProvedKbit > 0 && report.ProvedEpoch >= a.Since {
			proofs, epochs = append(proofs, uint64(report.ProvedKbit)), append(epochs, report.ProvedEpoch)
		}
	}
	if len(proofs) <= faulty {
		return
	}
	backed := func(values []uint64) uint64 { return slices.Sorted(slices.Values(values))[len(values)-1-faulty] }
	proved, left := backed(proofs), a.Balance-min(a.Balance, uint64(a.OwedKbit))
	most := mostDrills * max(uint64(m.CapacityKbit), proved)
	*a = Account{Balance: max(left, min(left+proved*creditEighths/8, most)), Since: backed(epochs) + 1}
}

// cover lowers a weight to what the account can pay for. The least weight needs no deposit, so an entry keeps its clients through a long flood.
func (a Account) cover(kbit uint32) uint32 {
	switch {
	case a.Since == 0:
		return kbit
	case a.Balance < leastFullWeight:
		return 0
	}
	return uint32(min(uint64(kbit), max(a.Balance/depositDrills, leastFullWeight)))
}

// spent reports whether the relay has had all the weight that it has proved.
func (a Account) spent() bool { return a.cover(leastFullWeight) == 0 }

// coveredKbit is the capacity that weights are made from. A newcomer is given its place by all of
// its capacity, unless it has proved nothing, and grow holds it to its account.
func (m *member) coveredKbit() uint32 {
	if m.ListedEpoch == 0 && !m.Account.spent() {
		return m.servingKbit()
	}
	return m.Account.cover(m.servingKbit())
}

// charge notes a weight for the next drill to settle. An entry's two weights can overlap, so they count for no more than they were made from.
func (m *member) charge(weight uint32) {
	if a := &m.Account; a.Since > 0 {
		a.OwedKbit = max(a.OwedKbit, min(weight, max(m.coveredKbit(), leastFullWeight)))
	}
}

// keepsAccounts reports whether any relay has an account.
func (s State) keepsAccounts() bool {
	return slices.ContainsFunc(s.Records, func(r Record) bool { return r.Account.Since > 0 })
}
