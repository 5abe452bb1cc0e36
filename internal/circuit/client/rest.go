package client

// CloseIdleLinks closes every link that carries nothing. A device that is about to sleep
// would otherwise be woken when the link ends for idleness.
func (c *Client) CloseIdleLinks() {
	c.locked(func() {
		for _, u := range c.users {
			for _, g := range u.guards {
				if g.link != nil && len(g.circuits)+len(g.tests)+len(g.mirrors) == 0 {
					g.link.Close()
				}
			}
		}
	})
}
