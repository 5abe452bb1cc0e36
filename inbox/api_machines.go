package inbox

import (
	"cmp"
	"context"
	"net"
	"slices"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/internal/message"
)

const routeMachines = "GET /v1/machines"

// routes is what a machine tells a caller that has to choose among the machines. Shards count from 1.
type routes struct {
	Shards int   `json:"shards"`
	Leads  []int `json:"leads"`
	// Reaches has the shards that it leads, or whose leaders it can pass a call to.
	Reaches []int `json:"reaches"`
	// Machine is its number in the map, from 1, and Removed has those of the machines that it knows to have been removed.
	Machine int   `json:"machine,omitzero"`
	Removed []int `json:"removed,omitzero"`
	// Syncs is the first shard's count, by which the machines of a store that another has replaced are behind. A named token is not told.
	Syncs uint64 `json:"syncs,omitzero"`
	// Address is the inbox's by this machine's settings, and Held says that a shard which it leads is. A named token is told neither.
	Address string `json:"address,omitzero"`
	Held    bool   `json:"held,omitzero"`
	// These are the machines' ports, each as HOST:PORT. A named token is told only of the reporters'.
	Peers     []string `json:"peers,omitzero"`
	APIs      []string `json:"apis,omitzero"`
	Reporters []string `json:"reporters,omitzero"`
}

// doors are where callers on other machines reach a process, or "".
type doors struct{ api, reporters string }

// doors goes by the host at which peers reach this machine for the API, and by that at which exits do for reporters.
func (c Config) doors(peer string) (d doors) {
	if c.hasOpenAPI() {
		d.api = onHostOf(peer, c.API)
	}
	if c.Reporters != "" {
		d.reporters = onHostOf(c.place(), c.Reporters)
	}
	return d
}

// onHostOf completes an address at which a machine listens on every interface. It returns "" if it cannot.
func onHostOf(known, listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(known)
	}
	if place := net.JoinHostPort(host, port); message.CheckHostPort(place) == nil {
		return place
	}
	return ""
}

// serveMachines asks no other machine, so its silence shows that this one is at fault.
func (in *Inbox) serveMachines(r *request) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		own := routes{Shards: in.shards, Leads: []int{}, Reaches: []int{}}
		for shard := range in.shards {
			if in.leadsShard(shard) {
				own.Leads = append(own.Leads, shard+1)
			}
			if in.router == nil || in.router.Lead(shard).Exists() {
				own.Reaches = append(own.Reaches, shard+1)
			}
		}
		if in.replicas != nil {
			own.Machine, own.Removed = in.replicas.Self()+1, removedOf(in.replicas.Map())
		}
		for _, d := range in.peers.doors() {
			own.APIs, own.Reporters = append(own.APIs, d.api), append(own.Reporters, d.reporters)
		}
		if own.APIs, own.Reporters = distinct(own.APIs), distinct(own.Reporters); ctx.Value(callerKey{}) != nil {
			own.APIs = nil
		} else if in.replicas != nil {
			own.Peers, own.Syncs = in.replicas.Map().Addresses(), in.counts.of(0)
			own.Address, own.Held = in.growth.published, in.leadsHeldShard()
		}
		return own, cmp.Or(context.Cause(in.ctx), ctx.Err())
	})
}

func removedOf(m plan.Map) (numbers []int) {
	for number, machine := range m.Machines {
		if machine.State == plan.Removed {
			numbers = append(numbers, number+1)
		}
	}
	return numbers
}

func (in *Inbox) leadsShard(shard int) bool {
	return in.router == nil || in.router.Lead(shard).Local != nil
}

func (in *Inbox) leadsHeldShard() bool {
	for shard := range in.shards {
		if local, leads := in.router.Lead(shard).Local.(interface{ IsHeld() bool }); leads && local.IsHeld() {
			return true
		}
	}
	return false
}

func distinct(places []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(places, func(place string) bool { return place == "" }))))
}
