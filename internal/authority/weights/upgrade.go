package weights

import (
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// A state of version 2 has a version, an epoch and one more number before its records.
const headV2 = 1 + 8 + 8

// recordV2 is a Record of version 2. The blank fields served rules that are gone.
type recordV2 struct {
	ID                         keys.ID
	ListedEpoch                uint64
	Side                       consensus.Side
	Slow                       bool
	FamilyKey                  keys.ID
	Family                     uint32
	MeasuredKbit, CapacityKbit uint32
	CeilingKbit                uint32
	Warned                     bool
	_                          [2]byte
	Since, EntryShare          uint64
	_                          [12]byte
	EndWeight, MiddleWeight    uint32
	FullEnd, FullMiddle        uint32
	Claimed, Capped            bool
	_                          [8]byte
}

// upgradeV2 gives every relay a founder's credit.
func upgradeV2(data []byte) ([]Record, error) {
	old, err := decodeRecords[recordV2](data)
	records := make([]Record, len(old))
	for i, r := range old {
		records[i] = Record{
			ID: r.ID, ListedEpoch: r.ListedEpoch, Side: r.Side, Slow: r.Slow, FamilyKey: r.FamilyKey, Family: r.Family,
			MeasuredKbit: r.MeasuredKbit, CapacityKbit: r.CapacityKbit, EntryShare: r.EntryShare,
			Service:   Service{CeilingKbit: r.CeilingKbit, Warned: r.Warned, Credit: foundersCredit, Since: r.Since},
			EndWeight: r.EndWeight, MiddleWeight: r.MiddleWeight, FullEnd: r.FullEnd, FullMiddle: r.FullMiddle,
			Claimed: r.Claimed, Capped: r.Capped,
		}
	}
	return records, err
}
