package wan

import (
	"lanternpost/lab/figures"
	"lanternpost/lab/netem"
)

// Usage describes the network over one period.
type Usage struct {
	Links []netem.Usage

	// PickupP99 bounds how long packets lay unread in a device. DeliveryP99 is
	// how long after their due time they were handed over. Both are in milliseconds.
	PickupP99, DeliveryP99 float64
	// UnplannedDrops counts packets lost through the emulator's own fault.
	UnplannedDrops int64
}

// TakeUsage returns the usage since its last call.
func (n *Network) TakeUsage() (Usage, error) {
	var u Usage
	pickup, delivery := figures.Histogram{}, figures.Histogram{}
	for _, w := range n.workers {
		pickup.Merge(w.pickupLateness.Take())
		delivery.Merge(w.deliveryLateness.Take())
		u.UnplannedDrops += w.failedWrites.Swap(0)
	}
	u.PickupP99, u.DeliveryP99 = pickup.Quantile(0.99), delivery.Quantile(0.99)
	for _, h := range n.hosts {
		u.Links = append(u.Links, n.Topology.Link(h.index).TakeUsage())
		var drops int64
		if err := h.namespace.Do(func() (err error) { drops, err = kernelDrops(); return err }); err != nil {
			return u, err
		}
		u.UnplannedDrops += drops - h.kernelDrops
		h.kernelDrops = drops
	}
	return u, nil
}
