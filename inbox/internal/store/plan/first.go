package plan

import "slices"

// First returns a new inbox's map, in which all the machines are active. Each machine works it out from its settings,
// so the result for given arguments must never change.
func First(machines []Machine, shards int) (Map, error) {
	m := Map{Version: 1, Machines: slices.Clone(machines)}
	for i := range m.Machines {
		m.Machines[i].State = Active
	}
	if err := m.checkStaying(); err != nil {
		return Map{}, err
	} else if err := m.checkZones(); err != nil {
		return Map{}, err
	}
	if m.IsZoned() {
		m.Seats = m.placeInZones(shards)
	} else {
		m.Seats = Place(len(machines), shards)
	}
	return m, m.check()
}

// Place spreads shards over at least three machines that have no zones. Each leads as many as any other,
// or one fewer, and its shards go to different machines when it stops.
func Place(machines, shards int) []Seats {
	places := make([]Seats, shards)
	for i := range places {
		first, turn := i%machines, i/machines
		if last := shards % machines; turn == shards/machines { // too few for all, so they keep their distance
			first = first * machines / last
		}
		places[i] = Seats{first, (first + 1 + turn%2) % machines, (first + 2 - turn%2) % machines}
	}
	return places
}

// placeInZones deals out the leaders, and gives each other seat to the machine with the fewest in a zone that the shard lacks.
func (m Map) placeInZones(shards int) []Seats {
	places, held := Place(len(m.Machines), shards), make([]int, len(m.Machines))
	for _, seats := range places {
		held[seats[0]]++
	}
	for shard := range places {
		seats := &places[shard]
		for seat := 1; seat < len(seats); seat++ {
			best := -1
			for step := range m.Machines {
				number := (seats[seat] + step) % len(m.Machines)
				if !m.sharesZone(number, seats[:seat]) && (best < 0 || held[number] < held[best]) {
					best = number
				}
			}
			seats[seat] = best
			held[best]++
		}
		after := func(seat int) int { return (seats[seat] - seats[0] + len(held)) % len(held) }
		if (after(1) > after(2)) != (shard/len(held)%2 == 1) { // as in Place, a machine's shards have different heirs
			seats[1], seats[2] = seats[2], seats[1]
		}
	}
	return places
}

func (m Map) sharesZone(number int, others []int) bool {
	return slices.ContainsFunc(others, func(other int) bool { return m.Machines[other].Zone == m.Machines[number].Zone })
}
