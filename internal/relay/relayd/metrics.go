package relayd

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"time"

	"lanternpost/internal/base/metrics"
)

// serveMetrics serves /metrics and /status. stop removes the file that names their address.
func serveMetrics(cfg Config, status func() Status) (address string, stop func(), err error) {
	listener, err := net.Listen("tcp", cfg.Metrics)
	if err != nil {
		return "", nil, fmt.Errorf("metrics: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", metrics.Handler("lanternpost_relay_", true, func(gauge, counter metrics.Emit) { status().emit(gauge, counter) }))
	routes.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status())
	})
	server := &http.Server{Handler: loopbackNamesOnly(routes), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10}
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String(), func() {
		_ = server.Close()
		_ = os.Remove(cfg.statePath(metricsFile))
	}, nil
}

// loopbackNamesOnly keeps out web pages that point their own name at 127.0.0.1.
func loopbackNamesOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.Host)
		if addr, _ := netip.ParseAddr(host); host != "localhost" && !addr.IsLoopback() {
			http.Error(w, "ask for this page by a loopback address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s Status) emit(gauge, counter metrics.Emit) {
	gauge("running", "1 unless draining or paused for the quota.", metrics.Flag(s.State == "running"))
	gauge("listed", "1 if the consensus in force lists the relay.", metrics.Flag(s.Listed))
	gauge("epoch", "The consensus in force.", float64(s.Epoch))
	gauge("consensus_stale", "1 if a newer consensus is overdue.", metrics.Flag(s.Stale))
	gauge.Rate("bandwidth", "The cap in force on each direction.", float64(s.Bandwidth))
	gauge.Rate("capacity", "The published capacity.", float64(s.Capacity))
	gauge.Rate("weight", "The published weight.", float64(s.EndWeight), "position", "end")
	gauge.Rate("weight", "The published weight.", float64(s.MiddleWeight), "position", "middle")
	gauge("quota_used_bytes", "Traffic billed in this period.", float64(s.QuotaUsed))
	gauge("memory_budget_bytes", "The memory budget.", float64(s.Memory))
	gauge("tunnels", "Clients connected over TLS.", float64(s.Tunnels.Open))
	counter("tunnels_refused_total", "TLS connections refused for the limits.", float64(s.Tunnels.Refused+s.Tunnels.RefusedCrowded))
	counter("bytes_total", "Traffic, IP headers included.", float64(s.Relay.BytesIn), "direction", "in")
	counter("bytes_total", "Traffic, IP headers included.", float64(s.Relay.BytesOut), "direction", "out")
	counter("packets_resent_total", "Packets that links sent again.", float64(s.Relay.PacketsResent))
	gauge("links", "Open links.", float64(s.Relay.Links))
	gauge("bulk_shed_ratio", "The part of the link that is closed to bulk, for want of CPU.", s.Relay.BulkShed)
	gauge("overloaded", "1 while new circuits are refused for load.", metrics.Flag(s.Relay.Overloaded))
	gauge("cell_bytes", "Memory that holds cells.", float64(s.Relay.CellBytes))
	gauge("reorder_bytes", "Memory that holds out-of-order cells.", float64(s.Relay.ReorderBytes))
	for position, n := range map[string]int{"entry": s.Relay.EntryCircuits, "middle": s.Relay.MiddleLegs, "exit": s.Relay.ExitCircuits} {
		gauge("circuits", "Open circuits.", float64(n), "position", position)
	}
	for position, n := range map[string]uint64{"entry": s.Relay.EntryCells, "middle": s.Relay.MiddleCells, "exit": s.Relay.ExitCells} {
		counter("cells_total", "Data cells carried.", float64(n), "position", position)
	}
	for reason, n := range byReason(s.Relay.Refusals) {
		counter("refusals_total", "Circuits refused.", n, "reason", reason)
	}
	for reason, n := range byReason(s.Relay.Drops) {
		counter("drops_total", "Packets and cells discarded.", n, "reason", reason)
	}
}

// byReason lists a struct of counters under their JSON names, so that no reason is left out.
func byReason(counters any) (counts map[string]float64) {
	text, _ := json.Marshal(counters)
	_ = json.Unmarshal(text, &counts)
	return counts
}
