package lanternpost

import (
	"context"
	"net"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

// withSecondExit lets a stream's files take the second exit of any term that has one.
func (c *Client) withSecondExit(id message.StreamID, route sourceside.Route) sourceside.Route {
	always := c.core.cfg.TwoExits
	route.SecondExit = &sourceside.SecondExit{
		Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
			return route.Dial(client.BySecondExit(ctx, always), hostPort)
		},
		TakesLaggards: always,
		Offered:       func() bool { return c.streams.get(c.user, id, time.Now()).HasSecondExit(always) },
	}
	return route
}
