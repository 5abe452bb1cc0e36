package inbox

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/internal/transport/tcp"
)

// AddPeer lets a new machine join, at the HOST or HOST:PORT by which the others will reach it. The zone may be "" unless the inbox has zones.
// [InvitePeer] also writes what the machine needs. Until it has joined, the call can be repeated.
func (in *Inbox) AddPeer(ctx context.Context, peer, zone string) error {
	if err := checkPeerAddress(withPeerPort(peer)); err != nil {
		return err
	}
	return in.changePeers(ctx, func(m plan.Map) (plan.Map, error) { return m.Add(withPeerPort(peer), zoneName(zone)) })
}

// RemovePeer has a machine's copies moved to the others, and returns before they are. The machine then erases its store, and never serves again.
// It refuses what [Config.CheckRemoval] does.
func (in *Inbox) RemovePeer(ctx context.Context, peer string) error {
	if all, err := in.Replicas(ctx); err != nil {
		return err
	} else if err := in.checkRemoval(ctx, all.Machines, peer); err != nil {
		return fmt.Errorf("%w: %w", errBadRequest, err)
	}
	return in.changePeers(ctx, func(m plan.Map) (plan.Map, error) { return m.Remove(withPeerPort(peer)) })
}

// SetPeerZone puts a machine in a zone. Once every machine has one and there are three or more, each shard's copies move to different zones.
func (in *Inbox) SetPeerZone(ctx context.Context, peer, zone string) error {
	return in.changePeers(ctx, func(m plan.Map) (plan.Map, error) { return m.SetZone(withPeerPort(peer), zoneName(zone)) })
}

// SetPeerAddress tells every machine of another address for one of them.
func (in *Inbox) SetPeerAddress(ctx context.Context, peer, address string) error {
	if err := checkPeerAddress(withPeerPort(address)); err != nil {
		return err
	}
	return in.changePeers(ctx, func(m plan.Map) (plan.Map, error) { return m.SetAddress(withPeerPort(peer), withPeerPort(address)) })
}

// checkPeerAddress refuses one that leads to no other machine, or could be a second spelling of a present one.
func checkPeerAddress(address string) error {
	if host, port, _ := net.SplitHostPort(address); net.ParseIP(host).IsUnspecified() || strings.IndexAny(port, "0+") == 0 {
		return fmt.Errorf("%w: %q is not a machine's own HOST:PORT, or its port begins with a zero or a sign", errBadRequest, address)
	}
	return nil
}

func zoneName(zone string) string { return strings.ToLower(strings.TrimSpace(zone)) }

func (in *Inbox) changePeers(ctx context.Context, change func(plan.Map) (plan.Map, error)) error {
	if in.replicas == nil {
		return fmt.Errorf("%w; `lanternpost inbox grow` gives it three", errNoPeers)
	}
	return in.do(ctx, func(ctx context.Context) error {
		_, err := in.changeMap(ctx, func(m plan.Map) (plan.Map, error) {
			changed, err := change(m)
			if err != nil {
				err = fmt.Errorf("%w: %w", errBadRequest, err)
			}
			return changed, err
		})
		return err
	})
}

// servePeerChange reads the peer, and one more parameter unless that is "".
func (in *Inbox) servePeerChange(act, parameter string, change func(ctx context.Context, peer, value string) error) func(*request) (any, error) {
	return func(r *request) (any, error) {
		peer, value := r.value("peer"), ""
		if parameter != "" {
			value = r.value(parameter)
		}
		return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.logged(ctx, act, change(ctx, peer, value)) })
	}
}

func (in *Inbox) routePeerChanges(route func(string, func(*request) (any, error))) {
	route("POST /v1/replicas/add", func(r *request) (any, error) {
		if _, err := in.servePeerChange("added a peer", "zone", in.AddPeer)(r); err != nil {
			return nil, err
		}
		return addedBody{in.replicas.Chart().Encode()}, nil
	})
	route("POST /v1/replicas/zone", in.servePeerChange("changed a peer's zone", "zone", in.SetPeerZone))
	route("POST /v1/replicas/address", in.servePeerChange("changed a peer's address", "address", in.SetPeerAddress))
	route("POST /v1/replicas/remove", in.servePeerChange("removed a peer", "", func(ctx context.Context, peer, _ string) error { return in.RemovePeer(ctx, peer) }))
}

// AddPeer is [Inbox.AddPeer].
func (r *Remote) AddPeer(ctx context.Context, peer, zone string) error {
	_, err := r.addPeer(ctx, peer, zone)
	return err
}

// addedBody has the new machine's mapFile.
type addedBody struct {
	Map []byte `json:"map"`
}

func (r *Remote) addPeer(ctx context.Context, peer, zone string) (chart []byte, _ error) {
	added, err := fetch[addedBody](ctx, r, http.MethodPost, "replicas/add?"+url.Values{"peer": {peer}, "zone": {zone}}.Encode(), nil)
	return added.Map, err
}

// RemovePeer is [Inbox.RemovePeer].
func (r *Remote) RemovePeer(ctx context.Context, peer string) error {
	return r.changePeers(ctx, "remove", url.Values{"peer": {peer}})
}

// SetPeerZone is [Inbox.SetPeerZone].
func (r *Remote) SetPeerZone(ctx context.Context, peer, zone string) error {
	return r.changePeers(ctx, "zone", url.Values{"peer": {peer}, "zone": {zone}})
}

// SetPeerAddress is [Inbox.SetPeerAddress].
func (r *Remote) SetPeerAddress(ctx context.Context, peer, address string) error {
	return r.changePeers(ctx, "address", url.Values{"peer": {peer}, "address": {address}})
}

func (r *Remote) changePeers(ctx context.Context, change string, query url.Values) error {
	_, err := fetch[any](ctx, r, http.MethodPost, "replicas/"+change+"?"+query.Encode(), nil)
	return err
}

// CheckRemoval refuses to remove the only one of the machines to which the inbox's address leads, since new sources know no other.
func (c Config) CheckRemoval(ctx context.Context, machines []MachineStatus, peer string) error {
	address := cmp.Or(c.MoveTo, c.Address)
	reached := resolve(ctx, address)
	isReached := func(m MachineStatus) bool {
		own := cmp.Or(m.OwnAddress, c.placeOf(m.Peer))
		return strings.EqualFold(own, address) || reached != nil && slices.ContainsFunc(resolve(ctx, own), func(a netip.AddrPort) bool { return slices.Contains(reached, a) })
	}
	isNeeded := func(m MachineStatus) bool {
		return m.Peer == withPeerPort(peer) && m.State != string(plan.Leaving) && isReached(m)
	}
	standsIn := func(m MachineStatus) bool {
		return m.Peer != withPeerPort(peer) && m.State == string(plan.Active) && !m.Silent && isReached(m)
	}
	if slices.ContainsFunc(machines, isNeeded) && !slices.ContainsFunc(machines, standsIn) {
		return fmt.Errorf("sources know the inbox as %s, which is that machine. First point that name at another. "+
			"Or set address and move_to to another's on every machine, restart them one at a time, and publish the new address", address)
	}
	return nil
}

// resolve returns none for a name that does not.
func resolve(ctx context.Context, place string) (all []netip.AddrPort) {
	host, service, _ := net.SplitHostPort(place)
	port, _ := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	found, _ := tcp.LookUp(ctx, "ip", host)
	for _, address := range found {
		all = append(all, netip.AddrPortFrom(address.Unmap(), uint16(port)))
	}
	return all
}
