package client

import (
	"time"

	"lanternpost/internal/transport/cell"
)

// QueueChat puts full cells in the circuit's queue. They name no circuit, so the entry passes none on.
func (c *Conn) QueueChat(cells int) {
	c.client.locked(func() {
		for range cells {
			c.guard.link.SendChat(c.queue, c.client.endpoint.Cells.New(cell.Data, c.id+1000).Append(make([]byte, 1000)...))
		}
	})
}

// Move sets the circuit up afresh at its entry. It returns what it had queued, and how many fewer cells the client then holds.
func (c *Conn) Move() (queued int, backlog time.Duration, freed int) {
	c.client.locked(func() {
		pool := &c.client.endpoint.Cells
		queued, backlog, freed = c.queue.Len(), c.guard.link.ChatBacklog(c.queue), pool.InUse()
		c.moveTo(c.guard)
		freed -= pool.InUse()
	})
	return queued, backlog, freed
}

// StandInLine stands for a dial that waits for the lock until done is called.
func (c *Client) StandInLine() (done func()) {
	c.dialTurn <- struct{}{}
	return c.endDialTurn
}
