// Package machine joins one machine's replicas and its router.
package machine

import (
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/inbox/internal/store/route"
)

// Start starts the replicas, and makes a router that shares their links.
func Start(c replica.Config) (*replica.Host, route.Replicas, error) {
	router, onChart := route.New(c.Self, len(c.Chart.First)), c.OnChart
	c.OnChart = func(chart replica.Chart) {
		if router.List(chart.Members()); onChart != nil {
			onChart(chart)
		}
	}
	c.Receive = func(from int, channel mesh.Channel, frame []byte) {
		if class := channel.Number - replica.FreeChannels; class < uint16(route.Classes) {
			router.Receive(from, route.Class(class), frame)
		}
	}
	host, err := replica.Start(c)
	if err != nil {
		return nil, route.Replicas{}, err
	}
	own := route.Replicas{Groups: make([]route.Group, len(c.Chart.First)), Held: host.Held, Format: host.Format, Router: router, Close: host.Close, BootDir: c.TokenDir}
	own.Send = func(to int, class route.Class, frame []byte) {
		host.Send(to, mesh.Channel{Number: replica.FreeChannels + uint16(class), Bulk: class == route.Files}, frame)
	}
	for shard := range own.Groups {
		own.Groups[shard] = host.Seat(shard)
	}
	return host, own, nil
}
