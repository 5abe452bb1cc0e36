// Package metrics serves a daemon's figures to Prometheus. They are worked out at each
// scrape, so a daemon that nobody watches pays nothing for them.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Emit reports one figure. label is empty, or a name and a value.
type Emit func(name, help string, value float64, label ...string)

// Rate reports bits a second in bytes, as Prometheus expects, and in bits under the name that dashboards already use.
func (gauge Emit) Rate(name, help string, bits float64, label ...string) {
	gauge(name+"_bytes_per_second", help, bits/8, label...)
	gauge(name+"_bits_per_second", "Deprecated: use "+name+"_bytes_per_second.", bits, label...)
}

// Flag is 1 for true, and 0 for false.
func Flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// Handler serves what collect emits, with each name after prefix. With process, it adds the usual figures of the process.
func Handler(prefix string, process bool, collect func(gauge, counter Emit)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{prefix, collect})
	if process {
		registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4})
}

type collector struct {
	prefix  string
	collect func(gauge, counter Emit)
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	emitter := func(kind prometheus.ValueType) Emit {
		return func(name, help string, value float64, label ...string) {
			desc := prometheus.NewDesc(c.prefix+name, help, label[:len(label)/2], nil)
			out <- prometheus.MustNewConstMetric(desc, kind, value, label[len(label)/2:]...)
		}
	}
	c.collect(emitter(prometheus.GaugeValue), emitter(prometheus.CounterValue))
}
