package relay

import (
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/transport/cell"
)

const maxMirrorsPerClient = 4

// mirror is a client's stream for fetching the consensus from its entry.
type mirror struct {
	plainHop
	*pipe.Direct
}

// openMirror starts a stream with its first cell. A client numbers them upwards,
// so a late cell cannot bring one back.
func (r *Relay) openMirror(from *peer, c *cell.Cell) bool {
	id := c.Circuit
	if id <= from.lastID || from.mirrors >= maxMirrorsPerClient || r.full() {
		r.endpoint.Cells.Free(c)
		from.disown(id)
		return true
	}
	m := mirror{Direct: pipe.NewDirect(r.endpoint, &r.memory, from.Link, id, func() { from.dropHop(id) })}
	from.setHop(id, m)
	from.lastID = id
	from.mirrors++
	r.streams++
	r.workers.Go(func() {
		r.config.Directory.ServeMirror(m)
		r.locked(func() {
			from.mirrors--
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
