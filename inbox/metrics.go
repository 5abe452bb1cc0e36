package inbox

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/metrics"
	"lanternpost/internal/message"
)

const (
	metricPrefix = "lanternpost_inbox_"
	// scrapeTimeout is how long the store may take to answer before it counts as down.
	scrapeTimeout = 2 * time.Second
)

// counters are one process's metrics. No label names a stream or an address.
type counters struct {
	receipts, replies atomic.Uint64
	refusals          [message.LastCode + 1]atomic.Uint64 // by code
	clockErrors       [store.MaxShards]atomic.Int64       // each a time.Duration
}

func (in *Inbox) metricsHandler() http.Handler {
	return metrics.Handler(metricPrefix, true, in.collect)
}

func (in *Inbox) collect(gauge, counter metrics.Emit) {
	counter("receipts_total", "Messages and chunks acknowledged, retries included.", float64(in.metrics.receipts.Load()))
	counter("replies_total", "Replies accepted from the service, retries included.", float64(in.metrics.replies.Load()))
	for code := message.ErrBusy; code <= message.LastCode; code++ {
		counter("refusals_total", "Connections refused.", float64(in.metrics.refusals[code].Load()), "reason", code.Name())
	}
	gauge("clock_error_seconds", "How far the machine's clock is from the store's, if over an hour.", in.clockError().Seconds())
	gauge("connections", "Open connections.", float64(in.seats.taken()))
	gauge("connections_max", "The most that the settings, memory and descriptors allow.", float64(in.seats.max))
	gauge("processes", "Processes of the inbox that take sources, as this one hears them.", float64(in.peers.count()))
	in.collectReplicas(gauge, counter)
	ctx, cancel := context.WithTimeout(in.ctx, scrapeTimeout)
	defer cancel()
	status, err := in.Status(ctx)
	gauge("store_up", "1 if the store answers.", metrics.Flag(err == nil))
	if err == nil {
		gauge("on_hold", "1 if the inbox serves nobody until it is resumed.", metrics.Flag(status.Held != nil))
		gauge("held_bytes", "Bytes counted against the capacity.", float64(status.Bytes))
		gauge("room_bytes", "Bytes that the store can still take.", float64(status.Room))
		gauge("loss_claims", "Sources that showed a receipt for something that the store lacks.", float64(status.LossClaims))
		gauge("work_bits", "The proof of work asked of a new stream.", float64(status.WorkBits))
	}
}
