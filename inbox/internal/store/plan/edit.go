package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Add returns the map with a new machine. Adding one again before it has joined changes nothing.
func (m Map) Add(address, zone string) (Map, error) {
	added := Machine{Address: address, Zone: zone, State: Joining}
	if slices.Contains(m.Machines, added) {
		return m, nil
	}
	next := m.successor()
	next.Machines = append(next.Machines, added)
	return m.changeTo(next)
}

// Remove returns the map in which a machine is leaving. The planner then moves its seats, and marks it as removed.
func (m Map) Remove(address string) (Map, error) {
	return m.edit(address, func(machine *Machine) { machine.State = Leaving })
}

// SetZone returns the map in which a machine is in another zone.
func (m Map) SetZone(address, zone string) (Map, error) {
	return m.edit(address, func(machine *Machine) { machine.Zone = zone })
}

// SetAddress returns the map in which a machine has another address.
func (m Map) SetAddress(address, changed string) (Map, error) {
	return m.edit(address, func(machine *Machine) { machine.Address = changed })
}

func (m Map) edit(address string, change func(*Machine)) (Map, error) {
	number, found := m.Find(address)
	if !found {
		return m, fmt.Errorf("%s is not one of the inbox's machines", address)
	}
	next := m.successor()
	if change(&next.Machines[number]); next.Machines[number] == m.Machines[number] {
		return m, nil
	}
	return m.changeTo(next)
}

// changeTo refuses a map that would bear less than this one.
func (m Map) changeTo(next Map) (Map, error) {
	if err := next.checkStaying(); err != nil {
		return m, err
	} else if err := next.checkZones(); err != nil && len(m.Zones()) != 1 && len(m.Zones()) != 2 { // the way from one to three leads through two
		return m, err
	} else if m.IsZoned() && !next.IsZoned() {
		return m, fmt.Errorf("every machine needs a zone, since the inbox keeps its copies apart in %s", strings.Join(m.Zones(), ", "))
	}
	return next, nil
}

func (m Map) checkStaying() error {
	staying := slices.DeleteFunc(slices.Clone(m.Machines), func(c Machine) bool { return !c.stays() })
	if err := m.checkMachines(); err != nil {
		return err
	} else if len(staying) < 3 {
		return errors.New("that leaves fewer than three machines, and two must outvote a third: add another first")
	}
	return nil
}

func (m Map) checkZones() error {
	if zones := m.Zones(); len(zones) == 2 {
		return fmt.Errorf("that leaves the two zones %s and %s, and the loss of one would stop the inbox: it needs a machine in a third", zones[0], zones[1])
	}
	return nil
}
