package node

import (
	"context"
	"encoding/json"
	"time"

	"lanternpost/lab/netem/bundle"
)

// runSwitch is a process of its own, so that no collector holds it up, and its CPU time is its own.
func (n *node) runSwitch(ctx context.Context, orders *json.Decoder) error {
	s, err := bundle.Open(*n.Switch)
	if err != nil {
		return err
	}
	n.notify(Notice{Ready: true})
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		for cpu := time.Duration(0); ; {
			var order Order
			if orders.Decode(&order) != nil {
				return
			}
			if order.Sample != nil {
				total := CPUTime()
				n.notify(Notice{Sample: &Sample{Period: *order.Sample, CPU: total - cpu, Switch: new(s.TakeStats())}})
				cpu = total
			}
		}
	}()
	s.Run(ctx)
	return nil
}
