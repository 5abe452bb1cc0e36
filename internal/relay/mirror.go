package relay

import (
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/transport/cell"
)

// A full entry serves a client two at a time, since one may still be closing.
const maxMirrorsPerClient, mirrorsAtFullEntry = 4, 2

// mirror is a client's stream for fetching the consensus from its entry.
type mirror struct {
	plainHop
	*pipe.Direct
}

// mirrorReserve is how many fetches have memory of their own. A client without a current consensus can neither repair
// a circuit nor replace one, so no crowd of circuits may keep it from that.
func (r *Relay) mirrorReserve() int { return max(int(r.part/16/exitCost), maxMirrorsPerClient) }

// hasRoomForMirror keeps half of the reserve for clients with a circuit here.
func (r *Relay) hasRoomForMirror(from *peer) bool {
	places := r.mirrorReserve()
	if len(from.hops) <= from.mirrors {
		places /= 2
	}
	return !r.full() || r.mirrors < places && from.mirrors < mirrorsAtFullEntry
}

// openMirror starts a stream with its first cell. A client numbers them upwards,
// so a late cell cannot bring one back.
func (r *Relay) openMirror(from *peer, c *cell.Cell) bool {
	id := c.Circuit
	if id <= from.lastID || from.mirrors >= maxMirrorsPerClient || !r.hasRoomForMirror(from) {
		r.endpoint.Cells.Free(c)
		from.disown(id)
		return true
	}
	m := mirror{Direct: pipe.NewDirect(r.endpoint, &r.memory, from.Link, id, func() { from.dropHop(id) })}
	from.setHop(id, m)
	from.lastID = id
	from.mirrors++
	r.mirrors++
	r.streams++
	r.workers.Go(func() {
		r.config.Directory.ServeMirror(m)
		r.locked(func() {
			from.mirrors--
			r.mirrors--
			r.streams--
		})
	})
	return m.receive(from, c)
}

func (m mirror) receive(from *peer, c *cell.Cell) bool {
	if c.Kind != cell.Mirror {
		from.relay.endpoint.Cells.Free(c)
		return false
	}
	m.Receive(c, 0, true)
	return true
}

func (m mirror) lose(_ *peer, why reason.Code) { m.Fail(&reason.Error{Code: why}) }
