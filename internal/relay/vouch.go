package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
)

// A relay cannot see inside the builds that it passes on, and the next relay counts them all against it. So the next
// relay keeps some of its part in reserve, and says when the rest is spent. For a while the sender then vouches for the
// builds of those who have sent few, and only those may use the reserve. A flood so costs only whoever sends it.
// A middle passes that word on to the entry, so that the entry's other users are told apart from one who floods an exit.
const (
	// partSpent follows the reason in a Destroy. vouchedFlag is in the first byte of a Create or a Join.
	partSpent, vouchedFlag = 1, 0x80
	vouchingPeriod         = time.Minute
	// Each sender is vouched for at least this often. With less, the next relay could cheaply learn who a leg's
	// sender is, by sending builds through each in turn.
	leastVouchedRate, vouchedBurst = 0.5, 32
	// A sender is not vouched for while it has over half of the link's legs, unless they are this few.
	fewLegs = 64
)

// vouching divides a relay's reserve at the next one among its own senders.
type vouching struct {
	until, countedAt clock.Time
	senders          map[origin]*pace.Bucket
	rate             float64  // for all of them
	hoarder          *account // or nil
}

// origin is a sender of builds. Those that it vouches for itself are counted apart.
type origin struct {
	sender  *account
	vouched bool
}

// refusePart refuses a build whose sender has used up its part of the handshakes or the memory.
func (p *peer) refusePart(circuit uint32) {
	p.send(cell.Destroy, circuit, byte(p.relay.refuseForLoad().Code), partSpent)
}

// noteDestroy starts the vouching if the next relay says that our part is spent.
func (p *peer) noteDestroy(body []byte) {
	if p.role != downstream || len(body) < 2 || body[1]&partSpent == 0 {
		return
	}
	if p.vouching == nil {
		p.vouching = &vouching{senders: map[origin]*pace.Bucket{}}
	}
	p.vouching.until = p.relay.endpoint.Now() + vouchingPeriod
}

// passOnPartSpent ends a leg at its entry, with the exit's word that a part is spent.
func (m *middleLeg) passOnPartSpent() {
	m.entry.dropHop(m.entryID)
	m.entry.send(cell.Destroy, m.entryID, byte(reason.Closed), partSpent)
}

// sendBuild passes on a sender's Create or Join.
func (p *peer) sendBuild(kind cell.Kind, circuit uint32, body []byte, sender *account, withdraws bool) {
	c := p.relay.endpoint.Cells.New(kind, circuit).Append(body...)
	if c.Body()[0] &^= vouchedFlag; p.vouching != nil && (kind == cell.Create || startsCircuit(body)) && p.vouches(sender) {
		c.Body()[0] |= vouchedFlag
	}
	if !withdraws {
		p.SendChat(&p.newcomers, c)
		return
	}
	if p.withdrawals == nil {
		p.withdrawals = new([withdrawalTurns]link.Queue)
	}
	p.SendChat(&p.withdrawals[circuit%withdrawalTurns], c)
}

// startsCircuit reports whether a Join may cost its exit a handshake.
func startsCircuit(join []byte) bool {
	j, err := onion.ParseJoin(join)
	return err == nil && (!j.Again || j.Withdraws)
}

// takeVouch clears a build's flag, which no seal covers, and reports whether it was set.
func takeVouch(build *cell.Cell) (vouched bool) {
	if body := build.Body(); len(body) > 0 {
		vouched, body[0] = body[0]&vouchedFlag != 0, body[0]&^vouchedFlag
	}
	return vouched
}

func (p *peer) vouches(sender *account) bool {
	v, now := p.vouching, p.relay.endpoint.Now()
	if v.countedAt == 0 || now-v.countedAt > time.Second {
		v.countedAt, v.rate, v.hoarder = now, p.relay.leastPart()/2, p.hoarder()
	}
	from := origin{sender, sender.vouched}
	if v.senders[from] == nil {
		v.senders[from] = new(pace.Bucket)
	}
	// Every build counts, so a sender that keeps over its rate is not vouched for at all.
	within := v.senders[from].Refill(now, v.senderRate(), vouchedBurst) >= 1
	v.senders[from].Take(1)
	return within && sender != v.hoarder
}

func (v *vouching) senderRate() float64 {
	return max(v.rate/float64(max(len(v.senders), 1)), leastVouchedRate)
}

// leastPart is about the rate of builds that any relay keeps for this one, if all relays send it some.
func (r *Relay) leastPart() float64 {
	self, pools := r.config.Directory.Lookup(r.responder.ID), r.config.Directory.Current().Pools()
	total := pools.Entries.Total() + pools.Exits.Total()
	for tier := range consensus.MaxTiers {
		total += pools.Tiers[tier].Total()
	}
	if self == nil || total == 0 {
		return 0
	}
	return halfBuildRate * float64(self.EndWeight+self.MiddleWeight) / float64(total)
}

// hoarder returns the sender that has over half of the link's legs, if those are many.
func (p *peer) hoarder() *account {
	legs := map[*account]int{}
	for _, h := range p.hops {
		switch leg := h.(type) {
		case *entryLeg:
			legs[leg.circuit.client.account]++
		case *middleLeg:
			legs[leg.entry.account]++
		}
	}
	for sender, held := range legs {
		if held > max(len(p.hops)/2, fewLegs) {
			return sender
		}
	}
	return nil
}

// sweepVouching forgets the senders that have their whole burst again, and ends the vouching in time.
func (p *peer) sweepVouching(now clock.Time) {
	v := p.vouching
	if v == nil || now > v.until {
		p.vouching = nil
		return
	}
	rate := v.senderRate()
	for from, builds := range v.senders {
		if builds.Refill(now, rate, vouchedBurst) >= vouchedBurst {
			delete(v.senders, from)
		}
	}
}
