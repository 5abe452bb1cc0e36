package plan

import "slices"

// Reason is why a seat moves. The earlier ones come first.
type Reason int

// The reasons. All but healing are planned, and pause while a machine that holds a seat is silent.
const (
	Healing Reason = iota
	Unblocking
	Zoning
	Draining
	Relieving
	Balancing
	noReason
)

func (r Reason) String() string {
	return [...]string{"healing", "a full disk", "zones", "draining", "slowness", "balance", ""}[r]
}

// copiesAtOnce is how many a machine receives. A planned move leaves its shard with two copies meanwhile, but a shard that heals has only two already.
func (r Reason) copiesAtOnce() int {
	if r == Healing {
		return 4
	}
	return 1
}

// leadWeight is how much more an uneven share of leaders counts than one of seats. Above 1, a
// leader moves even if a follower must then move back.
const leadWeight = 2

// reliefFactor times an even share is the most seats that a machine comes to hold in the place of starved ones.
const reliefFactor = 2

// Move gives one of a shard's seats to another machine.
type Move struct {
	Shard, Seat, From, To int
	Reason                Reason
}

// Next returns the map that the view calls for, which is m itself if nothing is to change, and the moves that it wishes.
// It works from the rosters each time, so a wish that no longer makes sense is withdrawn.
func Next(m Map, v View) (Map, []Move) {
	p := newPlanner(m, v)
	p.advanceStates()
	var moves []Move
	for move, found := p.best(); found; move, found = p.best() {
		p.make(move)
		moves = append(moves, move)
	}
	if slices.Equal(p.Machines, m.Machines) && slices.Equal(p.Seats, m.Seats) {
		return m, moves
	}
	return p.Map, moves
}

type planner struct {
	Map     // the next one
	view    View
	wished  []Seats   // by the last map
	current [][3]bool // none in a shard that cannot move now
	loads   []load    // by machine

	mostSeats int // see reliefFactor

	zoned, paused, draining, unknown bool
	asIfLinked                       bool // see AwaitsLinks
}

type load struct {
	seats, leads int
	filling      int   // its replicas that are catching up, if it answers
	taken        int64 // of its room, by this plan's moves
	gone         bool
}

func newPlanner(m Map, v View) *planner {
	p := &planner{Map: m.successor(), view: v, wished: m.Seats, zoned: m.IsZoned()}
	p.current, p.loads = make([][3]bool, len(m.Seats)), make([]load, len(m.Machines))
	for shard := range p.Seats {
		known := shard < len(v.Shards) && m.canSeat(v.Shards[shard].Seats)
		if known {
			p.Seats[shard] = v.Shards[shard].Seats
		}
		p.unknown = p.unknown || !known
		for seat, number := range p.Seats[shard] {
			p.count(number, seat, 1)
			if known && v.hears(number) {
				if p.current[shard][seat] = v.Shards[shard].Current[seat]; !p.current[shard][seat] {
					p.loads[number].filling++
				}
			}
		}
	}
	p.paused, p.mostSeats = p.unknown, reliefFactor*3*len(m.Seats)/max(1, len(m.Addresses()))
	for number, machine := range m.Machines {
		silent := !v.hears(number)
		p.loads[number].gone = v.IsGone(number) || machine.State == Removed || machine.State == Leaving && silent
		p.paused = p.paused || silent && p.loads[number].seats > 0
	}
	return p
}

func (p *planner) count(number, seat, change int) {
	if p.loads[number].seats += change; seat == 0 {
		p.loads[number].leads += change
	}
}

// advanceStates calls a machine removed only once the copies that replace its own are whole, since it may then be switched off.
func (p *planner) advanceStates() {
	whole := !p.unknown && !slices.ContainsFunc(p.loads, func(l load) bool { return l.filling > 0 }) &&
		!slices.ContainsFunc(p.view.Shards, func(s Shard) bool { return s.Unsettled })
	for number := range p.Machines {
		wished := slices.ContainsFunc(p.wished, func(s Seats) bool { return slices.Contains(s[:], number) })
		switch state := &p.Machines[number].State; {
		case *state == Joining && p.view.hears(number) && !p.view.isLinking(number):
			*state = Active
		case *state == Leaving && whole && !wished && p.loads[number].seats == 0:
			*state = Removed
		case *state == Leaving:
			p.draining = true
		}
	}
}

// best returns the most urgent move. Among equals it keeps a wish that may be under way, and then evens out the load the most.
func (p *planner) best() (best Move, found bool) {
	var bestRank [4]int
	for shard, seats := range p.Seats {
		for seat, from := range seats {
			stayers := []int{seats[(seat+1)%3], seats[(seat+2)%3]}
			reason := p.reason(shard, seat, stayers)
			for to := 0; reason != noReason && to < len(p.Machines); to++ {
				gain := p.gain(seat, from, to)
				reason := p.weigh(reason, p.current[shard][seat], to, gain)
				if reason == noReason || to == from || p.loads[to].filling >= reason.copiesAtOnce() || !p.canJoin(shard, to, stayers) {
					continue
				}
				rank := [4]int{int(reason), 1, 0, -gain}
				if p.isLastResort(to) {
					rank[2] = 1
				}
				if p.wished[shard][seat] == to {
					rank[1] = 0
				}
				if !found || slices.Compare(rank[:], bestRank[:]) < 0 {
					best, bestRank, found = Move{shard, seat, from, to, reason}, rank, true
				}
			}
		}
	}
	return best, found
}

func (p *planner) reason(shard, seat int, stayers []int) Reason {
	from, current := p.Seats[shard][seat], p.current[shard]
	switch {
	case !current[(seat+1)%3] || !current[(seat+2)%3]:
		return noReason
	case p.loads[from].gone, !current[seat] && p.view.Shards[shard].Stalled[seat] >= p.view.HealAfter:
		return Healing
	case p.paused:
		return noReason
	case p.view.Shards[shard].Stopped[seat] && p.view.Reports[from].Full:
		return Unblocking
	case p.zoned && p.sharesZone(from, stayers):
		return Zoning
	case p.Machines[from].State == Leaving:
		return Draining
	case p.view.Reports[from].Speed == Starved:
		return Relieving
	case current[seat] && !p.draining:
		return Balancing
	}
	return noReason
}

// weigh returns the reason that is left for a move to one machine. Starved machines, such as those of a distant zone, still balance among themselves.
func (p *planner) weigh(reason Reason, current bool, to, gain int) Reason {
	speed := p.view.Reports[to].Speed
	switch {
	case reason < Relieving:
		return reason
	case p.view.Targets[to].Rest > 0:
		return noReason
	case reason == Relieving && speed == Quick && p.loads[to].seats < p.mostSeats:
		return reason
	case gain <= 0 || !current || p.draining || speed == Starved && reason != Relieving:
		return noReason
	}
	return Balancing
}

func (p *planner) isLastResort(to int) bool {
	return p.view.Reports[to].Speed == Starved || p.view.Targets[to].Rest > 0
}

// canJoin never puts two copies in a zone, even to heal: the loss of that zone would then stop the shard.
func (p *planner) canJoin(shard, to int, stayers []int) bool {
	return p.canStart(shard, to, stayers) && p.Machines[to].State == Active &&
		!slices.Contains(stayers, to) && (!p.zoned || !p.sharesZone(to, stayers))
}

// canStart reports whether a new copy would fit on a machine, and could be filled there.
func (p *planner) canStart(shard, to int, stayers []int) bool {
	report, answered := p.view.Reports[to]
	isCutOff := func(stayer int) bool {
		return stayer < len(report.Unheard) && report.Unheard[stayer] > 0 && p.view.hears(stayer)
	}
	if !answered || report.Full || !p.asIfLinked && slices.ContainsFunc(stayers, isCutOff) {
		return false
	}
	target, limited := p.view.Targets[to]
	return !limited || !target.Failing && !slices.Contains(target.Blocked, shard) && p.loads[to].taken+p.bytesOf(shard) <= target.Room
}

func (p *planner) bytesOf(shard int) int64 {
	if shard >= len(p.view.Shards) {
		return 0
	}
	return p.view.Shards[shard].Bytes
}

// gain is half of what a move takes from the sum of the squares of the loads, so balancing ends.
func (p *planner) gain(seat, from, to int) int {
	gain := p.loads[from].seats - p.loads[to].seats - 1
	if seat == 0 {
		gain += leadWeight * (p.loads[from].leads - p.loads[to].leads - 1)
	}
	return gain
}

func (p *planner) make(m Move) {
	p.Seats[m.Shard][m.Seat], p.current[m.Shard] = m.To, [3]bool{}
	p.count(m.From, m.Seat, -1)
	p.count(m.To, m.Seat, 1)
	p.loads[m.To].filling++
	p.loads[m.To].taken += p.bytesOf(m.Shard)
}

// HasSpareFor reports whether another machine could take any of a machine's seats.
func (m Map) HasSpareFor(number int, v View) bool {
	p := newPlanner(m, v)
	for shard, seats := range p.Seats {
		seat := slices.Index(seats[:], number)
		for to := 0; seat >= 0 && to < len(m.Machines); to++ {
			if to != number && p.canJoin(shard, to, []int{seats[(seat+1)%3], seats[(seat+2)%3]}) {
				return true
			}
		}
	}
	return false
}

// AwaitsLinks reports whether a move would be due if all the machines that answer had links to each other. One that has just started soon has.
func (m Map) AwaitsLinks(v View) bool {
	p := newPlanner(m, v)
	p.asIfLinked = true
	p.advanceStates()
	_, found := p.best()
	return found
}

// Crowded counts the shards that have two copies in one zone, where there should be none.
func (m Map) Crowded(v View) (count int) {
	for _, shard := range v.Shards {
		if s := shard.Seats; m.IsZoned() && m.canSeat(s) && (m.sharesZone(s[0], s[1:]) || m.sharesZone(s[1], s[2:])) {
			count++
		}
	}
	return count
}
