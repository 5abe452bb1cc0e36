//go:build linux

package main

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/blackbox/internal/actor"
	"lanternpost/bench/blackbox/internal/lab"
	"lanternpost/lab/journal"
)

// observer plays what no fault strikes: the destination, the services and the authorities' watchers.
type observer struct {
	plan     *lab.Plan
	log      journal.Log
	began    time.Time
	watchers []actor.Watcher
	ctx      context.Context
	stop     context.CancelFunc
	tasks    errgroup.Group
}

func observe(plan *lab.Plan, log journal.Log) (*observer, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(plan.Destination()))
	if err != nil {
		return nil, err
	}
	go actor.Destination(listener, log.For("destination"))

	o := &observer{plan: plan, log: log, began: time.Now()}
	o.ctx, o.stop = context.WithCancel(context.Background())
	for _, h := range plan.Hosts {
		joined := journal.Event{Kind: journal.Joined, Peer: h.IP.String(), Text: string(h.Role)}
		if h.Role == lab.Authority {
			joined.Key = h.Key().String()
		}
		h.Log.Add(joined)
	}
	for _, h := range lab.With(plan.Hosts, lab.Authority) {
		w := actor.Watcher{Address: h.Address(), Log: log.For(h.Name)}
		go w.Run(o.ctx)
		o.watchers = append(o.watchers, w)
	}
	for i, h := range lab.With(plan.Hosts, lab.Inbox) {
		service := &actor.Service{Token: plan.Token(), Shards: plan.Shards(), Pause: 50 * time.Millisecond, Log: log.For(h.Name)}
		if i == 1 && plan.Restores > 0 { // so that restores take away, and bring back, what it has yet to read
			service.Pause, service.DeletesUnread = time.Second, true
		}
		for _, process := range h.Processes() {
			service.Addresses = append(service.Addresses, process.SecondAddress())
		}
		if plan.Replicas > 0 {
			service.Trash = actor.NewTrash()
			for _, process := range h.Processes() {
				go service.Audit(o.ctx, process.SecondAddress())
				o.tasks.Go(func() error {
					service.Probe(o.ctx, process.SecondAddress(), "probe-"+process.Name, process.Log)
					return nil
				})
				go service.Trash.Search(o.ctx, process.Disk, process.Log)
			}
		}
		o.tasks.Go(func() error { return service.Run(o.ctx) })
	}
	for _, h := range lab.With(plan.Hosts, lab.Inbox, lab.Process) {
		if plan.Meddle || plan.HangUps {
			front, err := net.Listen("tcp", h.Front().String())
			if err != nil {
				return nil, err
			}
			go actor.Meddler{Inbox: h.Address(), Until: o.began.Add(warmUp + plan.For), Log: log.For("meddler"), HangsUp: plan.HangUps}.Serve(front)
		}
	}
	return o, nil
}

func (o *observer) takePulses() {
	for machine := 1; machine < len(o.plan.Machines); machine++ {
		var hosts []journal.Log
		for _, h := range o.plan.On(machine) {
			hosts = append(hosts, o.log.For(h.Name))
		}
		o.tasks.Go(func() error { return actor.TakePulse(o.ctx, o.plan.Pulse(machine), hosts) })
	}
}

// end records every document that the authorities still hold.
func (o *observer) end() error {
	for _, w := range o.watchers {
		o.tasks.Go(func() error { w.Archive(context.Background(), int(time.Since(o.began)/lab.Epoch)); return nil })
	}
	o.stop()
	return o.tasks.Wait()
}
