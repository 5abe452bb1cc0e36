// Package plan decides which machines hold which shards of a replicated inbox. It is pure.
//
// The [Map] only wishes. Each shard's own roster is the truth, and a shard refuses a move that is not safe,
// so a wrong or stale plan costs time and copying, and never data.
package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"lanternpost/internal/message"
)

const (
	// MaxMachines bounds the machines that an inbox ever has, since a number is not used again.
	MaxMachines = 256
	// MaxShards bounds a map's shards.
	MaxShards = 1024
	// MaxEncoded bounds an encoded map.
	MaxEncoded = 512 << 10

	maxAddress = 263
)

// Map lists an inbox's machines and the wanted seats. Treat it as a value: each change returns a copy.
type Map struct {
	// Version is 1 for a first placement, and one more with each change.
	Version uint64 `json:"version"`
	// Machines are by their lasting numbers, from 0. A removed one stays.
	Machines []Machine `json:"machines"`
	// Seats are by shard, from 0. A shard's differ from its roster in the one seat that is to move.
	Seats []Seats `json:"seats"`
}

// Seats are the numbers of a shard's machines. The first leads whenever all three are well.
type Seats = [3]int

// Machine is one of a map.
type Machine struct {
	// Address is the HOST:PORT at which the others reach it.
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	State   State  `json:"state"`
	// RemovedAt is in Unix seconds. An earlier release leaves it out.
	RemovedAt int64 `json:"removed_at,omitzero"`
}

// State is how far a machine has come. It only moves forward.
type State string

// The states, in their order.
const (
	Joining State = "joining" // added, and not yet heard
	Active  State = "active"
	Leaving State = "leaving" // its seats are moving away
	Removed State = "removed" // it has no seat, and takes no further part
)

func (m Machine) stays() bool { return m.State == Joining || m.State == Active }

var zoneForm = regexp.MustCompile(`^[a-z0-9._-]{0,63}$`)

// Encode returns what [Parse] reads.
func (m Map) Encode() []byte {
	encoded, _ := json.Marshal(m) // numbers and strings cannot fail
	return encoded
}

// Parse returns a map whose seats all name its machines. It skips fields that it does not know.
func Parse(encoded []byte) (Map, error) {
	var m Map
	if len(encoded) > MaxEncoded {
		return Map{}, errors.New("the map of machines is too large")
	} else if err := json.Unmarshal(encoded, &m); err != nil {
		return Map{}, fmt.Errorf("the map of machines is damaged: %w", err)
	} else if err := m.check(); err != nil {
		return Map{}, fmt.Errorf("the map of machines is damaged: %w", err)
	}
	return m, nil
}

func (m Map) check() error {
	if err := m.checkMachines(); err != nil {
		return err
	} else if m.Version == 0 || len(m.Seats) == 0 || len(m.Seats) > MaxShards {
		return fmt.Errorf("it has version %d and %d shards", m.Version, len(m.Seats))
	}
	for shard, seats := range m.Seats {
		if !m.canSeat(seats) {
			return fmt.Errorf("shard %d has the machines %v", shard+1, seats)
		}
	}
	return nil
}

func (m Map) checkMachines() error {
	if len(m.Machines) > MaxMachines {
		return fmt.Errorf("an inbox has at most %d machines in its life, with those that were removed", MaxMachines)
	}
	for number, machine := range m.Machines {
		switch first, _ := m.Find(machine.Address); {
		case len(machine.Address) > maxAddress || message.CheckHostPort(machine.Address) != nil:
			return fmt.Errorf("%q is not a machine's HOST:PORT", machine.Address)
		case !zoneForm.MatchString(machine.Zone):
			return fmt.Errorf("%q is not a zone: use up to 63 of a-z, 0-9, '.', '_' and '-'", machine.Zone)
		case !slices.Contains([]State{Joining, Active, Leaving, Removed}, machine.State):
			return fmt.Errorf("%q is not a machine's state", machine.State)
		case machine.State != Removed && first != number:
			return fmt.Errorf("%s is one of the machines already", machine.Address)
		}
	}
	return nil
}

func (m Map) canSeat(s Seats) bool {
	return slices.Min(s[:]) >= 0 && slices.Max(s[:]) < len(m.Machines) && s[0] != s[1] && s[0] != s[2] && s[1] != s[2]
}

// Find returns the number of the machine at an address, unless that was removed.
func (m Map) Find(address string) (number int, found bool) {
	number = slices.IndexFunc(m.Machines, func(c Machine) bool { return c.Address == address && c.State != Removed })
	return number, number >= 0
}

// Addresses returns those of the machines that have not been removed.
func (m Map) Addresses() (addresses []string) {
	for _, machine := range m.Machines {
		if machine.State != Removed {
			addresses = append(addresses, machine.Address)
		}
	}
	return addresses
}

// Zones returns those of the machines that stay, in order. It returns none while any of those lacks a zone.
func (m Map) Zones() (zones []string) {
	for _, machine := range m.Machines {
		if machine.stays() && machine.Zone == "" {
			return nil
		} else if machine.stays() {
			zones = append(zones, machine.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// IsZoned reports whether each shard's copies belong in three zones.
func (m Map) IsZoned() bool { return len(m.Zones()) >= 3 }

func (m Map) successor() Map {
	return Map{m.Version + 1, slices.Clone(m.Machines), slices.Clone(m.Seats)}
}
