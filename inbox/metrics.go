package inbox

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lanternpost/internal/message"
)

const (
	metricPrefix = "lanternpost_inbox_"
	// scrapeTimeout is how long the store may take to answer before it counts as down.
	scrapeTimeout = 2 * time.Second
)

// metrics are one process's counters. No label names a stream or an address.
type metrics struct {
	receipts, replies prometheus.Counter
	refusals          *prometheus.CounterVec
	clockError        prometheus.Gauge
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	m := metrics{
		receipts:   prometheus.NewCounter(counter("receipts_total", "Messages and chunks acknowledged, retries included.")),
		replies:    prometheus.NewCounter(counter("replies_total", "Replies accepted from the service, retries included.")),
		refusals:   prometheus.NewCounterVec(counter("refusals_total", "Connections refused."), []string{"reason"}),
		clockError: prometheus.NewGauge(prometheus.GaugeOpts(counter("clock_error_seconds", "How far the machine's clock is from the store's, if over an hour."))),
	}
	for code := message.ErrBusy; code <= message.LastCode; code++ {
		m.refusals.WithLabelValues(code.Name())
	}
	return m
}

func (in *Inbox) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		in.metrics.receipts, in.metrics.replies, in.metrics.refusals, in.metrics.clockError,
		prometheus.CollectorFunc(in.collectGauges), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

func (in *Inbox) collectGauges(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(in.ctx, scrapeTimeout)
	defer cancel()
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	gauge("connections", "Open connections.", float64(in.seats.taken()))
	gauge("connections_max", "The most that the settings, memory and descriptors allow.", float64(in.seats.max))
	gauge("processes", "Processes of the inbox that take sources, as this one hears them.", float64(in.peers.count()))
	status, err := in.Status(ctx)
	gauge("store_up", "1 if the store answers.", map[bool]float64{true: 1}[err == nil])
	if err == nil {
		gauge("held_bytes", "Bytes counted against the capacity.", float64(status.Bytes))
		gauge("room_bytes", "Bytes that the store can still take.", float64(status.Room))
		gauge("loss_claims", "Connections that showed a receipt for something that the store lacks.", float64(status.LossClaims))
		gauge("work_bits", "The proof of work asked of a new stream.", float64(status.WorkBits))
	}
}
