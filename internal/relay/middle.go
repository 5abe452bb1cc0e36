package relay

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// middleLeg removes a layer from forward cells and adds one to return cells.
// It is a hop on both its links.
type middleLeg struct {
	entry, exit     *peer
	entryID, exitID uint32
	opener          onion.Opener
	sealer          onion.Sealer
	forward, back   direction
	renewedAt       clock.Time
	warnedAt        clock.Time
	warning         reason.Code
	watching        bool // for the exit's death
	answered        bool // by the exit
}

func (r *Relay) create(from *peer, c *cell.Cell) bool {
	if !r.mayHandshake() {
		from.send(cell.Destroy, c.Circuit, byte(reason.Overloaded))
		return true
	}
	order, answer, err := r.responder.OpenCreate(c.Body())
	if err != nil {
		from.send(cell.Destroy, c.Circuit, byte(reason.Protocol))
		return false
	}
	join, _ := onion.ParseJoin(order.Join) // the exit refuses one that is malformed
	verdict := r.judge(order.Epoch, standingOf(false, join.Again))
	var exit *peer
	if verdict.Code == reason.None {
		if listed := r.config.Directory.Lookup(order.Exit); listed != nil && listed.Side == consensus.Exit {
			exit = r.dial(order.Exit)
		}
		if exit == nil {
			verdict.Code = reason.ExitLost
		}
	}
	reply, keys, err := answer.Seal(verdict)
	if err != nil {
		return false
	}
	from.send(cell.Created, c.Circuit, reply...)
	if exit == nil {
		return true
	}
	m := &middleLeg{
		entry: from, entryID: c.Circuit, exit: exit, renewedAt: r.endpoint.Now(),
		opener: onion.NewOpener(order.Forward), sealer: onion.NewSealer(keys.Backward),
	}
	from.hops[c.Circuit], m.exitID = m, exit.add(m)
	exit.sendBuild(cell.Join, m.exitID, order.Join)
	if order.Watch {
		m.watching = true
		exit.startWatching()
	}
	m.warn()
	r.stats.MiddleLegs++
	return true
}

func (m *middleLeg) receive(from *peer, c *cell.Cell) bool {
	r := from.relay
	inOrder := from == m.entry && c.Kind == cell.Create // a repeat
	switch {
	case from == m.entry && c.Kind == cell.Data && flow.IsFrameSize(c.Len()-2*onion.LayerSize):
		var first bool
		inOrder, first = m.opener.Open(c)
		if first {
			r.stats.MiddleCells++
			m.renewedAt = r.endpoint.Now()
			m.sendOn(c)
			m.warn()
			return true
		}
	case from == m.exit && c.Kind == cell.Data && flow.IsFrameSize(c.Len()-onion.LayerSize),
		from == m.exit && c.Kind == cell.Joined && onion.IsReplySize(c.Len()):
		inOrder = true
		if m.sealer.Seal(c) {
			r.stats.MiddleCells++
			m.answered = true
			m.back.forward(m.entry, m.entryID, c)
			return true
		}
		m.end(reason.Expired)
	}
	r.endpoint.Cells.Free(c)
	return inOrder
}

func (m *middleLeg) sendOn(c *cell.Cell) {
	c.Circuit = m.exitID
	switch own := &m.forward.queue; {
	case m.answered:
		m.exit.Forward(own, c)
	case m.exit.TakesAsChat(own, c):
		m.exit.SendChat(&m.exit.newcomers, c)
	default:
		m.exit.SendBulk(own, c)
	}
}

func (m *middleLeg) lose(from *peer, why reason.Code) {
	switch {
	case from == m.entry:
		m.release()
	case why == reason.Unknown && !m.answered: // a cell overtook the Join
	case why == reason.Expired || why == reason.Overloaded:
		m.end(why)
	case why == reason.Silent || why == reason.Reset: // the link has ended
		m.end(reason.ExitLost)
	default: // an entry can bring these about, as by repeating a Create, so they are no word against the exit
		m.end(reason.Reset)
	}
}

func (m *middleLeg) end(why reason.Code) {
	m.notify(why)
	m.release()
}

// notify tells the client, where the entry cannot read it.
func (m *middleLeg) notify(why reason.Code) {
	cells := &m.entry.relay.endpoint.Cells
	notice := cells.New(cell.Notice, m.entryID).Append(byte(why))
	if m.sealer.Seal(notice) {
		m.entry.Send(notice)
	} else {
		cells.Free(notice)
	}
}

func (m *middleLeg) release() {
	r := m.entry.relay
	m.entry.destroy(m.entryID, reason.Closed)
	m.exit.destroy(m.exitID, reason.Closed)
	r.endpoint.Discard(&m.forward.queue)
	r.endpoint.Discard(&m.back.queue)
	if m.watching {
		m.exit.watch.legs--
	}
	r.stats.MiddleLegs--
}

func (m *middleLeg) rescue(*cell.Cell) bool { return false }

// waits reports whether the client wants to know of the exit's present silence.
func (m *middleLeg) waits() bool {
	return m.watching || m.renewedAt >= m.exit.relay.endpoint.Now()-m.exit.Silence()
}

// warn tells the client, once each, that the exit is slow, late or silent.
func (m *middleLeg) warn() {
	word := m.exit.condition()
	if word == reason.ExitSlow && m.exit.relay.endpoint.Now()-m.renewedAt > link.MostLeeway { // an idle client has no need to know
		return
	}
	if word != reason.None && (word != m.warning || m.warnedAt < m.exit.HeardAt()) {
		m.warning, m.warnedAt = word, m.exit.relay.endpoint.Now()
		m.notify(word)
	}
}

func (m *middleLeg) sweep(now clock.Time) {
	switch idle := now - m.renewedAt; {
	case idle > lease:
		m.end(reason.Reset)
	case idle > link.SweepPeriod:
		m.opener.Shrink()
		m.sealer.Shrink()
	}
}
