package client

import (
	"context"
	"time"
)

const fetchTimeout = 30 * time.Second

// catchUp follows a relay's proof of a newer consensus.
func (c *Client) catchUp(header []byte) {
	if len(header) > 0 {
		c.fetch(&c.catchingUp, func(ctx context.Context) {
			if err := c.directory.CatchUp(ctx, header); err != nil && c.ctx.Err() == nil {
				c.logger.Warn("a relay named a newer consensus, which could not be had", "error", err)
			}
		})
	}
}

// overdue reports whether the consensus is too old to draw from. It then asks for a newer one, which a sleeping device would not.
func (c *Client) overdue() bool {
	if !c.directory.Overdue() {
		return false
	}
	c.fetch(&c.refreshing, func(ctx context.Context) { _, _ = c.directory.InForce(ctx) }) // the next draw asks again
	return true
}

// fetch waits for the directory in the background, unless that is under way.
func (c *Client) fetch(underWay *bool, wait func(context.Context)) {
	if *underWay || c.ctx.Err() != nil {
		return
	}
	*underWay = true
	c.workers.Go(func() {
		if c.errand != nil {
			defer c.errand()()
		}
		ctx, cancel := context.WithTimeout(c.ctx, fetchTimeout)
		defer cancel()
		wait(ctx)
		c.locked(func() { *underWay = false })
	})
}
