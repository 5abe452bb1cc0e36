package weights

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	stateVersion = 2
	// maxRecords bounds the state. Past it, the relays gone longest are forgotten.
	maxRecords = 100_000
)

var be = binary.BigEndian

// State is what the authorities remember between epochs, beyond the last
// document. The zero value starts a network.
type State struct {
	Epoch   uint64
	Moved   uint64   // clients that rests have moved lately, in parts of Whole
	Records []Record // by ascending ID
}

// Record is the history of one relay that has been listed.
type Record struct {
	ID          keys.ID
	ListedEpoch uint64         // the last epoch that listed it
	Side        consensus.Side // for life, once it is not MiddleOnly
	Slow        bool           // kept out of its side for its low capacity
	FamilyKey   keys.ID
	Family      uint32

	MeasuredKbit uint32 // smoothed
	CapacityKbit uint32 // as published
	Service      Service
	EntryShare   uint64 // of all clients, in parts of Whole
	PeakWeight   uint32 // as an end, since it last rested
	RestsUntil   uint64 // the first epoch in which it may be an entry again

	EndWeight, MiddleWeight uint32 // as last published
	FullEnd, FullMiddle     uint32 // what they grow towards
	Claimed, Capped         bool   // its own setting, or a share cap, lowers them

	Earned time.Duration // grace, beyond the first
}

func compareIDs(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) }

// Lookup returns a relay's record, or nil. The caller must not change it.
func (s State) Lookup(id keys.ID) *Record {
	i, found := slices.BinarySearchFunc(s.Records, id, func(r Record, id keys.ID) int { return compareIDs(r.ID, id) })
	if !found {
		return nil
	}
	return &s.Records[i]
}

// after returns the state that follows an epoch which listed these relays.
func (s State) after(epoch, moved uint64, listed []Record) State {
	next := State{Epoch: epoch, Moved: moved, Records: listed}
	var gone []Record
	for _, r := range s.Records {
		if next.Lookup(r.ID) == nil {
			gone = append(gone, r)
		}
	}
	slices.SortStableFunc(gone, func(a, b Record) int { return cmp.Compare(b.ListedEpoch, a.ListedEpoch) })
	next.Records = slices.Concat(listed, gone[:min(len(gone), maxRecords-len(listed))])
	slices.SortFunc(next.Records, func(a, b Record) int { return compareIDs(a.ID, b.ID) })
	return next
}

// MarshalBinary returns the same bytes for equal states.
func (s State) MarshalBinary() ([]byte, error) {
	return binary.Append(be.AppendUint64(be.AppendUint64([]byte{stateVersion}, s.Epoch), s.Moved), be, s.Records)
}

// UnmarshalBinary reads what MarshalBinary wrote, in this version or the first.
func (s *State) UnmarshalBinary(data []byte) error {
	const head = 1 + 8 + 8
	data, size := upgrade(data), binary.Size(Record{})
	if len(data) < head || data[0] != stateVersion || (len(data)-head)%size != 0 {
		return errors.New("weights state is damaged, or of another version")
	}
	*s = State{Epoch: be.Uint64(data[1:]), Moved: be.Uint64(data[9:]), Records: make([]Record, (len(data)-head)/size)}
	_, err := binary.Decode(data[head:], be, s.Records)
	return err
}

// upgrade gives a state of version 1 the fields that it lacks, Moved and each Earned, as zeros.
func upgrade(data []byte) []byte {
	const head, field = 1 + 8, 8
	size := binary.Size(Record{}) - field
	if len(data) < head || data[0] != 1 || (len(data)-head)%size != 0 {
		return data
	}
	upgraded := be.AppendUint64(append([]byte{stateVersion}, data[1:head]...), 0)
	for record := range slices.Chunk(data[head:], size) {
		upgraded = be.AppendUint64(append(upgraded, record...), 0)
	}
	return upgraded
}
